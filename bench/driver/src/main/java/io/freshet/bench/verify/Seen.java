package io.freshet.bench.verify;

import java.nio.file.Path;

/** The rows that a client was shown. */
public sealed interface Seen permits Bag, Seen.InFile {
    /** One on each line, in COPY's text format. A whole view can have too many for memory. */
    record InFile(Path path) implements Seen {}
}
