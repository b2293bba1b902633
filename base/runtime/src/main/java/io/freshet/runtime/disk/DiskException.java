package io.freshet.runtime.disk;

import org.jspecify.annotations.Nullable;

/** The disk is full or failing. Left uncaught, it stops the node with its message. */
public final class DiskException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The message names the file and the problem. */
    public DiskException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
