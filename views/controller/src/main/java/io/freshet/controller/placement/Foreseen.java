package io.freshet.controller.placement;

/** A run's word that at least so many rows will change when {@code now()} reaches this time, and that a shadow should start now. */
public record Foreseen(long atMicros, long rows) {}
