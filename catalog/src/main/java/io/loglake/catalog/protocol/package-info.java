/** The calls between catalog clients and members, and the code that both sides share. */
package io.loglake.catalog.protocol;
