package io.freshet.runtime.net;

/** How a request to another node, or to a replicated group, ended. */
public sealed interface Outcome<T> {
    /** It was executed, with this result. */
    record Done<T>(T value) implements Outcome<T> {}

    /** It was not executed and never will be, so it is safe to send again. */
    record NotExecuted<T>(String reason) implements Outcome<T> {}

    /** It may have been executed, or may yet be. */
    record Unknown<T>(String reason) implements Outcome<T> {}
}
