package io.freshet.dataflow.state;

import io.freshet.core.storage.ScratchFile;
import io.freshet.core.storage.ScratchFiles;
import io.freshet.sim.SimScratchFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** A disk in memory, a room that comes and goes, and a background that takes its time. */
public final class TestOverflow implements ScratchFiles {
    private final List<SimScratchFile> files = new ArrayList<>();
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private final Random random;
    private long room;
    private long nanos;
    private long tickNanos;

    public TestOverflow(long seed) {
        this.random = new Random(seed);
        this.tickNanos = seed % 2 == 0 ? 100_000_000 : 0;
    }

    /** How far its clock moves whenever it is read. The further, the less busy all state seems. */
    public void setTick(Duration tick) {
        tickNanos = tick.toNanos();
    }

    void advance(Duration time) {
        nanos += time.toNanos();
    }

    /** One whose room is each of these at one time or another. */
    public Overflow overflow(long structureBytes, long... rooms) {
        room = rooms[0];
        return new Overflow(
                this,
                waiting::add,
                () -> nanos += tickNanos,
                () -> {
                    if (!waiting.isEmpty() && random.nextInt(4) == 0) {
                        (random.nextBoolean() ? waiting.removeFirst() : waiting.removeLast()).run();
                    }
                    room = random.nextInt(8) == 0 ? rooms[random.nextInt(rooms.length)] : room;
                    return room;
                },
                structureBytes,
                Long.MAX_VALUE);
    }

    /** Passes a state from whatever saves it to whatever loads it. */
    public void restore(Consumer<Tape.Sink> save, Consumer<Tape.Source> load) {
        Deque<ByteBuffer> blocks = new ArrayDeque<>();
        Deque<SimScratchFile> kept = new ArrayDeque<>();
        save.accept(new Tape.Sink() {
            @Override
            public void write(ByteBuffer block) {
                blocks.add(ByteBuffer.allocate(block.remaining()).put(block).flip());
            }

            @Override
            public void keep(ScratchFile file) {
                kept.add(((SimScratchFile) file).copy());
            }
        });
        files.addAll(kept);
        load.accept(new Tape.Source() {
            @Override
            public ByteBuffer read() {
                return blocks.remove();
            }

            @Override
            public ScratchFile nextFile() {
                return kept.remove();
            }
        });
    }

    public int filesMade() {
        return files.size();
    }

    /** Those that are still open once the background has caught up. */
    public long filesOpen() {
        waiting.forEach(Runnable::run);
        return files.stream().filter(file -> !file.isClosed()).count();
    }

    @Override
    public ScratchFile newFile() {
        files.add(new SimScratchFile());
        return files.getLast();
    }

    @Override
    public long freeBytes() {
        return Long.MAX_VALUE;
    }
}
