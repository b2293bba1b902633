/**
 * Converts the catalogs of earlier releases: their logs, checkpoints, backups and stored views. Serving code calls it only where such data
 * comes in, and {@code ArchitectureTest} lists those places.
 *
 * <p>Formats 2 to 4 logged what was asked for and not what came of it, so their logs give the same catalog only under the same rules,
 * mistakes included. Never mend a rule of {@link io.freshet.migrate.EarlierEdit}, and never have it call a live one.
 * {@code EarlierLogsTest} compares the outcome with what each release itself made of recorded logs.
 */
@NullMarked
package io.freshet.migrate;

import org.jspecify.annotations.NullMarked;
