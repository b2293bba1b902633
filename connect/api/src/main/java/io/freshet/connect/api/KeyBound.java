package io.freshet.connect.api;

/** A place among a table's keys, in its connector's own bytes. Only the upstream knows their order. */
@SuppressWarnings("ArrayRecordComponent") // None is compared.
public record KeyBound(byte[] bytes) {}
