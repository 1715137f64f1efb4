/**
 * Replicates the catalog with Apache Ratis, and keeps a member with a damaged or rolled-back disk
 * from voting.
 */
package io.loglake.catalog.raft;
