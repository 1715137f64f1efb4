/** The logical plan, its rewrites, and its conversion to a physical plan. */
package io.loglake.sql.plan;
