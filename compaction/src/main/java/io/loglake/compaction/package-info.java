/** Plans and runs merges of data files, applies retention, and verifies tables. */
package io.loglake.compaction;
