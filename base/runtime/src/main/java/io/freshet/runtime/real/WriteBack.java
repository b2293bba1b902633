package io.freshet.runtime.real;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Writes unsynced files to the device a little at a time. The kernel would gather gigabytes of them and write those at once,
 * and every log's sync would wait behind that. It promises nothing: what it doesn't get to is left to the kernel.
 */
final class WriteBack {
    static final int PIECE_BYTES = 1 << 20;

    /** The device is left alone for so many times as long as each piece took. */
    static final int REST_PER_WRITE = 7;

    /** What took longer was probably paused with its process. */
    private static final Duration LONGEST_REST = Duration.ofSeconds(5);

    /** A file that is deleted sooner is never written. */
    private static final Duration USUAL_DELAY = Duration.ofSeconds(5);

    /** One for the process, whose files then take turns. */
    static final WriteBack SHARED = new WriteBack(USUAL_DELAY, WriteBack::writePiece);

    /** Writes the piece of a file that starts at a position, if it has changed, and waits for that. */
    interface Device {
        void write(Path file, long position);
    }

    private final Duration delay;
    private final Device device;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("write-back").factory());

    WriteBack(Duration delay, Device device) {
        this.delay = delay;
        this.device = device;
    }

    /** Looks after a file until it has gone, or has stopped growing. */
    void add(Path file) {
        later(file, 0);
    }

    /** Returns when the files that were added before have been written, as far as they went. */
    void awaitTurn() throws InterruptedException, ExecutionException {
        thread.schedule(() -> {}, delay.toNanos(), TimeUnit.NANOSECONDS).get();
    }

    private void later(Path file, long written) {
        var _ = thread.schedule(() -> writeRest(file, written), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    private void writeRest(Path file, long written) {
        long size = file.toFile().length();
        if (size <= written) {
            return;
        }
        for (long at = written; at < size && file.toFile().exists(); at += PIECE_BYTES) {
            long position = at;
            restAfter(() -> device.write(file, position));
        }
        later(file, size);
    }

    /** Does some work on the device, and then leaves it alone for several times as long. */
    static void restAfter(Runnable work) {
        long began = System.nanoTime();
        work.run();
        long ended = System.nanoTime();
        long restUntil = ended + Math.min(LONGEST_REST.toNanos(), REST_PER_WRITE * (ended - began));
        for (long now = ended; now - restUntil < 0; now = System.nanoTime()) {
            LockSupport.parkNanos(restUntil - now);
        }
    }

    /** Unlike a sync, this commits no journal and flushes no cache. Whoever reads the file finds out if it failed. */
    static void writePiece(Path file, long position) {
        if (!Libc.IS_PRESENT) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor =
                    (int) Linked.OPEN.invokeExact(arena.allocateFrom(file.toString()), Linked.READ_CLOSE_ON_EXEC);
            if (descriptor >= 0) {
                var _ = (int)
                        Linked.SYNC_RANGE.invokeExact(descriptor, position, (long) PIECE_BYTES, Linked.WRITE_AND_WAIT);
                var _ = (int) Linked.CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("libc could not be called", e);
        }
    }

    /** Linking takes a while, so only a process that needs it does it. */
    private static final class Linked {
        static final int READ_CLOSE_ON_EXEC = 0x80000;
        static final int WRITE_AND_WAIT = 7;

        static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
        static final MethodHandle SYNC_RANGE = function("sync_file_range", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        static final MethodHandle CLOSE = function("close", JAVA_INT);

        private static MethodHandle function(String name, MemoryLayout... arguments) {
            return Libc.function(name, FunctionDescriptor.of(JAVA_INT, arguments));
        }
    }
}
