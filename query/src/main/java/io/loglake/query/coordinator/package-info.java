/** Runs the stages of a query: sends, retries and hedges tasks, and combines their results. */
package io.loglake.query.coordinator;
