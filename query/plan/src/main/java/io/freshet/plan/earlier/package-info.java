/**
 * The catalog's rules as earlier releases had them. Formats 2 to 4 logged what was asked for and not what came of it, so their logs
 * give the same catalog only under the same rules, mistakes included.
 *
 * <p>Never mend a rule here, and never call a live one. {@code EarlierLogsTest} compares the outcome with what each release itself
 * made of recorded logs.
 */
@NullMarked
package io.freshet.plan.earlier;

import org.jspecify.annotations.NullMarked;
