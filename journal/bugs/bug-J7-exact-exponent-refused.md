# J7: an import refused Java's `1.25E7`

**How it showed.** A `DECIMAL` or integer column refused every number whose exponent exceeds its fraction's length, with no override.

**Cause.** The check of A23 for a spreadsheet's rounded ids ignored the spelling. Java, R and Go print the shortest digits that identify a double, which omit only zeros below 2<sup>53</sup>.

**Fix.** Only a spreadsheet's `E+08`, the six digits of C's `%g` and values from 2<sup>53</sup> on are refused. `--accept-rounded` loads those.

**Test.** `InputFileTest.readsAnExponentThatOmitsOnlyZeros`, `readsARoundedNumberOnRequest`.

**Cost.** `%g` prints 12500001 as `1.25e+07`, which passes unless another number of the file has all six digits.
