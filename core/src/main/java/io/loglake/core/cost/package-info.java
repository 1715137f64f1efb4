/** The estimated CPU time and memory of reading rows, which all policies share. */
package io.loglake.core.cost;
