/**
 * PostgreSQL's regular expressions. {@link io.loglake.engine.regex.RegexMatcher} is the entry
 * point. A pattern is parsed into a tree and compiled into a nondeterministic automaton. One pass
 * finds the whole match; groups are located inside it only when they are read.
 */
package io.loglake.engine.regex;
