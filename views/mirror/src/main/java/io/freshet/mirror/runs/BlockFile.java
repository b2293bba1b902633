package io.freshet.mirror.runs;

import io.freshet.core.storage.ScratchFile;
import io.freshet.runtime.disk.DiskException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Writes one or more {@link FileBlocks} into a file. */
final class BlockFile implements Blocks.Writer {
    private static final int BUFFER_BYTES = 256 << 10;

    private final ScratchFile file;
    private final Consumer<DiskException> onDamage;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final LongArrayList page = new LongArrayList();
    private final LongArrayList pages = new LongArrayList();
    private final List<Function<MemorySegment, Blocks>> sections = new ArrayList<>();
    private long flushed;
    private long sectionStart;
    private int blocks;

    BlockFile(ScratchFile file, Consumer<DiskException> onDamage) {
        this.file = file;
        this.onDamage = onDamage;
    }

    @Override
    public void add(byte[] data, int start, int end) {
        page.add(position());
        putLong(FileBlocks.header(blocks++, position(), data, start, end - start));
        for (int at = start; at < end; ) {
            makeRoom();
            int length = Math.min(end - at, buffer.remaining());
            buffer.put(data, at, length);
            at += length;
        }
        if (page.size() == FileBlocks.PAGE_BLOCKS) {
            endPage();
        }
    }

    /** Later blocks are numbered from 0 again. */
    void endSection() {
        endPage();
        long[] positions = pages.toLongArray();
        int count = blocks;
        long bytes = position() - sectionStart;
        sections.add(mapped -> new FileBlocks(mapped, positions, count, bytes, onDamage));
        pages.clear();
        blocks = 0;
        sectionStart = position();
    }

    @Override
    public Blocks finish() {
        endSection();
        return sections().getFirst();
    }

    /** Ends the file. */
    List<Blocks> sections() {
        flush();
        MemorySegment mapped = file.map(flushed);
        return sections.stream().map(section -> section.apply(mapped)).toList();
    }

    private long position() {
        return flushed + buffer.position();
    }

    private void endPage() {
        pages.add(position());
        page.forEach(this::putLong);
        page.clear();
    }

    private void putLong(long value) {
        makeRoom();
        buffer.putLong(value);
    }

    private void makeRoom() {
        if (buffer.remaining() < Long.BYTES) {
            flush();
        }
    }

    private void flush() {
        try {
            file.append(buffer.array(), buffer.position());
        } catch (DiskException e) {
            file.close();
            throw Space.refusal(e);
        }
        flushed += buffer.position();
        buffer.clear();
    }
}
