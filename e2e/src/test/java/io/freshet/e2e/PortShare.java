package io.freshet.e2e;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;

/**
 * The part of the ports that this JVM's clusters use. A lock decides it, since Surefire's fork number reaches the
 * tests as an empty property.
 *
 * @param lock held until the JVM ends
 */
record PortShare(int part, FileChannel lock) {
    static final int PARTS = Integer.getInteger("e2e.forks", 1);
    static final PortShare OWN = claim();

    /** If every part is taken, as by a second build, it shares the last. */
    private static PortShare claim() {
        try {
            for (int part = 0; ; part++) {
                FileChannel file = FileChannel.open(Program.ROOT.resolve("e2e/target/ports-" + part), CREATE, WRITE);
                if (file.tryLock() != null || part == PARTS - 1) {
                    return new PortShare(part, file);
                }
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
