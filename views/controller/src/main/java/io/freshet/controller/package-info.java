/**
 * The controller: three voters that keep the catalog, the log of real moments and the placement of work. Only the leader acts. Nothing that happens for each commit, refresh or read passes through it. One loop runs it all.
 */
@NullMarked
package io.freshet.controller;

import org.jspecify.annotations.NullMarked;
