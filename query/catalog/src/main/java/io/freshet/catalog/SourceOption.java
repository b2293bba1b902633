package io.freshet.catalog;

import io.freshet.core.codec.Tag;

/** One of a source's options. Its type tells an export what to leave out, and a restore what to seal again, whatever the source's kind. */
public sealed interface SourceOption {
    String name();

    @Tag(1)
    record Text(String name, String value) implements SourceOption {}

    /** Its value is encrypted with the cluster's secret, which the catalog does not hold. */
    @Tag(2)
    record Secret(String name, String sealed) implements SourceOption {}

    /** It is written as a URL whose scheme is the source's kind. */
    @Tag(3)
    record Server(String name, ServerUrl url) implements SourceOption {}
}
