package io.freshet.controller.placement;

/**
 * One life of a worker. A worker's state dies with its process, so what was placed on an earlier life is lost.
 *
 * @param boot a random number that the process drew when it started
 */
public record WorkerId(String name, long boot) {}
