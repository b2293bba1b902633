package io.freshet.core;

import org.jspecify.annotations.Nullable;

/** Invariant checks that stay on in production. A failure is a bug, and stops the node. */
public final class Check {
    private Check() {}

    /** Fails with the formatted message unless the condition holds. */
    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of every module.
    public static void that(boolean condition, String format, @Nullable Object... values) {
        if (!condition) {
            throw new IllegalStateException(String.format(format, values));
        }
    }

    /** Returns the value, which must exist. */
    public static <T> T notNull(@Nullable T value, String what) {
        if (value == null) {
            throw new IllegalStateException(what + " is missing");
        }
        return value;
    }
}
