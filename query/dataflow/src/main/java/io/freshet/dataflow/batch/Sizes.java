package io.freshet.dataflow.batch;

/**
 * Chooses the sizes at which a chunk, page, message or cache is full. What happens at such a boundary is met only in big
 * steps, so tests shrink them all with {@code -Dfreshet.tiny_sizes=true}, and meet it every few rows. That is many times slower.
 */
public final class Sizes {
    public static final String TINY_PROPERTY = "freshet.tiny_sizes";

    private static final boolean TINY = Boolean.getBoolean(TINY_PROPERTY);

    private Sizes() {}

    public static int of(int usual, int tiny) {
        return TINY ? tiny : usual;
    }
}
