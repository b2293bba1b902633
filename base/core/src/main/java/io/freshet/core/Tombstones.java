package io.freshet.core;

import java.util.ArrayList;
import java.util.List;

/**
 * How far the earlier definitions under a view's name got.
 *
 * @param frontiers the last that was published over each set of sources
 */
public record Tombstones(List<Frontier> frontiers) {
    public static final Tombstones NONE = new Tombstones(List.of());

    public Tombstones with(Frontier last) {
        List<Frontier> merged = new ArrayList<>();
        Frontier furthest = last;
        for (Frontier other : frontiers) {
            if (other.sources().equals(last.sources())) {
                furthest = furthest.join(other);
            } else {
                merged.add(other);
            }
        }
        merged.add(furthest);
        return new Tombstones(List.copyOf(merged));
    }

    /** Without the definitions that read this source, and got no further on it than the position. */
    public Tombstones without(String source, long position) {
        return new Tombstones(frontiers.stream()
                .filter(last -> !last.has(source) || last.position(source) > position)
                .toList());
    }

    /** Whether one of those definitions may have published this frontier. */
    public boolean cover(Frontier frontier) {
        return frontiers.stream().anyMatch(last -> last.sources().equals(frontier.sources()) && last.covers(frontier));
    }
}
