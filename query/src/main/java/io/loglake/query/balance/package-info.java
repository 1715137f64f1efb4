/**
 * Plans the shard layouts from measured load, on one query node at a time. Start at {@link
 * io.loglake.query.balance.LayoutMaintainer}.
 */
package io.loglake.query.balance;
