/**
 * What the gateways know of each other's sessions: who they are, how to cancel and end them, and their advisory locks.
 *
 * <p>Nothing is stored, and a session's part of it ends with the session or its gateway. Any thread may call the public methods. All
 * calls between gateways, and the locks, belong to one loop.
 */
@NullMarked
package io.freshet.gateway.activity;

import org.jspecify.annotations.NullMarked;
