package io.freshet.connect.api;

import io.freshet.core.codec.Replaces;

/**
 * Where a stream goes on after some changes, in its connector's own bytes: a commit record, a set of transactions, the offsets of
 * partitions. The log takes it in one step with those changes.
 */
@Replaces(value = Version6.Mark.class, since = 7)
@SuppressWarnings("ArrayRecordComponent") // None is compared.
public record Cursor(byte[] bytes) {}
