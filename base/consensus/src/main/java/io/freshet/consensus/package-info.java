/**
 * Replicated groups: a few voters that apply the same commands in the same order.
 *
 * <p>A command is committed once a majority has synced it. Everything runs on the loop of the Env that started the
 * group, and no callback runs inside the call that registered it.
 */
@NullMarked
package io.freshet.consensus;

import org.jspecify.annotations.NullMarked;
