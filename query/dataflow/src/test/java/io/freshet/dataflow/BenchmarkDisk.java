package io.freshet.dataflow;

import io.freshet.core.storage.ScratchFile;
import io.freshet.core.storage.ScratchFiles;
import io.freshet.dataflow.state.Overflow;
import io.freshet.runtime.real.ChannelFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Real files and threads for the ranges of a benchmark. */
final class BenchmarkDisk implements ScratchFiles {
    private final Executor threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("writer").factory());
    private final AtomicLong nanos = new AtomicLong();

    /** Each range has the megabytes of the property {@code room}, or no limit and no files if that isn't set. */
    Limits limits() {
        Long room = Long.getLong("room");
        if (room == null) {
            return Limits.NONE;
        }
        long structureBytes = Long.getLong("structure", 8) << 20;
        Overflow overflow =
                new Overflow(this, this::execute, System::nanoTime, () -> room << 20, structureBytes, Long.MAX_VALUE);
        return new Limits(Long.MAX_VALUE, _ -> {}, Long.MAX_VALUE, overflow);
    }

    /** The CPU time of the background since the last call. */
    long takeNanos() {
        return nanos.getAndSet(0);
    }

    @Override
    public ScratchFile newFile() {
        try {
            return new ChannelFile(Files.createTempFile("freshet-", ".sorted"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public long freeBytes() {
        return Long.MAX_VALUE;
    }

    private void execute(Runnable work) {
        threads.execute(() -> {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            work.run();
            nanos.addAndGet(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
        });
    }
}
