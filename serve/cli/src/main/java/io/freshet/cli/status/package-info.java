/**
 * What the nodes say when they are asked. All are asked at once and none is waited for long, so a dead or paused node costs one timeout and no more.
 */
@NullMarked
package io.freshet.cli.status;

import org.jspecify.annotations.NullMarked;
