package io.freshet.gateway.async;

/** The result of work that has no other. */
public enum Done {
    DONE
}
