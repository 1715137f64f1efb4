/** The interface of object stores, and the paths of their objects. */
package io.loglake.core.storage;
