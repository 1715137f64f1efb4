/** The figures, tables and plots that the peak and history reports share. */
package io.loglake.bench.report;
