/** The stored form of passwords. */
package io.loglake.core.security;
