/** Indexes that hold, per value of a column, what a recurring filtered aggregate reads. */
package io.loglake.scan.covering;
