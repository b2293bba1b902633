package io.freshet.expr;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import java.nio.charset.StandardCharsets;

/**
 * What a {@link Datum} may hold. Each case overrides the accessors that suit it.
 *
 * <p>These defaults are apart from {@code Datum}, because an interface with default methods is initialised before its
 * cases. Together with its constants, that could deadlock two threads.
 */
public sealed interface Contents permits Datum {
    default boolean isNull() {
        return false;
    }

    /** The word of a value that is one. */
    default long word() {
        throw lacks("word");
    }

    /** The bytes of a value that has them, not a copy. */
    default byte[] bytes() {
        throw lacks("bytes");
    }

    /** {@link #bytes} as UTF-8. */
    default String text() {
        return new String(bytes(), StandardCharsets.UTF_8);
    }

    private RuntimeException lacks(String contents) {
        return this instanceof Datum.Failure(SqlError error)
                ? new SqlException(error)
                : new IllegalStateException(this + " has no " + contents);
    }
}
