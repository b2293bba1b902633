package io.freshet.bench.measure;

/** A node's process on this machine, or the driver's. */
public record NodeProcess(String node, String role, long pid) {}
