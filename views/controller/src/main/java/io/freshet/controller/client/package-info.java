/**
 * The controller as gateways and workers use it. Each client belongs to one loop, except where a method says otherwise.
 */
@NullMarked
package io.freshet.controller.client;

import org.jspecify.annotations.NullMarked;
