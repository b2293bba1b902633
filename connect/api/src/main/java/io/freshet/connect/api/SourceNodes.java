package io.freshet.connect.api;

import io.freshet.core.SqlException;

/** Gives a new built-in source its nodes. */
@FunctionalInterface
public interface SourceNodes {
    /** For a process that can start none. */
    SourceNodes NONE = _ -> {
        throw SqlException.unsupported("adding a built-in source to this cluster");
    };

    /** Has them join the cluster, unless they have, and blocks until they run. It refuses with a {@link SqlException}. */
    void start(String source);
}
