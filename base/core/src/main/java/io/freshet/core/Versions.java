package io.freshet.core;

/**
 * The cluster versions that a build speaks. A version fixes every message, every stored record and what every query means, so any
 * two builds can work together at one that they share. {@code docs/internals/versions.md} says how to add one.
 */
public record Versions(int oldest, int newest) {
    /** That of a cluster whose file names none. The numbers go on from the folder formats of the releases before. */
    public static final int FIRST = 5;

    public static final Versions OF_THIS_BUILD = new Versions(7, 8);

    public boolean include(int version) {
        return oldest <= version && version <= newest;
    }

    @Override
    public String toString() {
        return oldest == newest ? "version " + oldest : "versions " + oldest + " to " + newest;
    }
}
