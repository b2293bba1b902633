/**
 * What {@code freshet demo} adds to the console: Lumen's dispatcher's board, and its failures as drills.
 *
 * <p>The demo is a tool that links to the gateways, which know nothing of Lumen. Each drill plays on a thread of its
 * own.
 */
@NullMarked
package io.freshet.cli.demo;

import org.jspecify.annotations.NullMarked;
