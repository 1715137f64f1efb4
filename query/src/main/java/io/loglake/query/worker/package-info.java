/** Schedules and runs the tasks of one query node, and holds their outputs. */
package io.loglake.query.worker;
