/**
 * The varied query class: funnels, campaign reports and lookups as analysts write them, for any
 * table profile. {@link io.loglake.workload.varied.ShapeSet} lists the shapes.
 */
package io.loglake.workload.varied;
