/**
 * Numbers the distinct values of a column, or the keys of a shard, in native memory. {@link
 * io.loglake.cache.dictionary.ValueTable} is the hash table; {@link
 * io.loglake.cache.dictionary.ValueDictionary} decides which columns are worth one.
 */
package io.loglake.cache.dictionary;
