/** Parsing, text, arithmetic and order of single values. */
package io.loglake.engine.value;
