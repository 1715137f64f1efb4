/** The analysis query class: what analysts ask beside a funnel, for any table profile. */
package io.loglake.workload.analysis;
