# N1006: an untyped parameter beside a `smallint` may exceed 16 bits (open)

**Found by.** An independent model tester of the fix of [N921](bug-N921-literal-beside-smallint.md). 53112ab3 has it.

**How it showed.** psycopg's `nullif(%s, 1::smallint)` with `"40000"` returns 40000, where PostgreSQL fails with `22003`. So do `array_append(ARRAY[1::smallint], '40000')` and an `IN` list with an integer column.

**Cause** (read, not traced). The parameter's type is inferred while its value is NULL, and `ParameterDecoder` has no range check for `INT2`.

**Fix.** None was tried. The values are right as integers.

**Test.** `ArgumentErrorTest.refusesALiteralBeyondTheElementTypeOfASmallintArray` is expected to fail. The parameter form has no test.
