/** Backups, restores, and the claims that give an object store's files one owner. */
package io.loglake.catalog.backup;
