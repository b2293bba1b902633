package io.freshet.source.client;

import io.freshet.core.Check;
import io.freshet.core.Hashing;
import io.freshet.core.codec.Codec;
import io.freshet.core.storage.ScratchFile;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.disk.DiskException;
import io.freshet.source.wire.WriterProtocol;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first steps of a big transaction, in a scratch file, ready to be sent again. It is given up if the disk is short or fails. Writing blocks the
 * loop, which is what frees the steps' memory at once. Nothing is synced.
 */
final class StepSpool {
    private static final Logger LOG = LoggerFactory.getLogger(StepSpool.class);
    private static final Codec<Page> PAGES = Codec.of(Page.class);
    private static final long PAGE_BYTES = 1 << 20;
    private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

    /** Voters and replicas may share the disk, and need several times as much for the same transaction. */
    private static final int FREE_BYTES_PER_BYTE = 8;

    /** Steps that rely on no earlier message. */
    record Page(List<WriterProtocol.Step> steps) {}

    private final Env env;
    private @Nullable ScratchFile file;
    private boolean closed;
    private long end;
    private long readPosition;
    private long readSteps;

    StepSpool(Env env) {
        this.env = env;
    }

    /** Whether it has every step that it was given. */
    boolean isWhole() {
        return !closed;
    }

    void append(List<Recorded> steps) {
        List<WriterProtocol.Step> page = new ArrayList<>();
        long bytes = 0;
        for (int i = 0; i < steps.size() && !closed; i++) {
            Recorded previous = page.isEmpty() ? null : steps.get(i - 1);
            page.add(StatementSlots.withoutSlot(steps.get(i), previous));
            bytes += steps.get(i).bytesAfter(previous);
            if (bytes >= PAGE_BYTES || i == steps.size() - 1) {
                write(new Page(page), bytes);
                page = new ArrayList<>();
                bytes = 0;
            }
        }
    }

    /** About this many bytes of steps, from the very first or from where the last read ended. Null if the disk has spoiled them. */
    @Nullable
    List<WriterProtocol.Step> read(long firstStep, long wantedBytes) {
        if (firstStep == 0) {
            readPosition = 0;
            readSteps = 0;
        }
        Check.that(firstStep == readSteps, "step %d was asked for instead of %d", firstStep, readSteps);
        List<WriterProtocol.Step> steps = new ArrayList<>();
        try {
            for (long stop = Math.min(end, readPosition + wantedBytes); readPosition < stop; ) {
                steps.addAll(readPage().steps());
            }
        } catch (DiskException e) {
            giveUp(e);
            return null;
        }
        readSteps += steps.size();
        return steps;
    }

    void close() {
        closed = true;
        ScratchFile unwanted = file;
        file = null;
        if (unwanted != null) {
            env.offload(unwanted::close, () -> {});
        }
    }

    private void write(Page page, long weight) {
        try {
            long reserve = env.config().get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES);
            if (env.disk().freeBytes() < reserve + FREE_BYTES_PER_BYTE * (end + weight)) {
                close();
                return;
            }
            if (file == null) {
                file = env.disk().newFile();
            }
            byte[] bytes = PAGES.encode(page);
            file.append(
                    ByteBuffer.allocate(HEADER_BYTES)
                            .putInt(bytes.length)
                            .putLong(Hashing.hash(bytes))
                            .array(),
                    HEADER_BYTES);
            file.append(bytes, bytes.length);
            end += HEADER_BYTES + bytes.length;
        } catch (DiskException e) {
            giveUp(e);
        }
    }

    private Page readPage() {
        ScratchFile open = Check.notNull(file, "the spool's file");
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        open.read(readPosition, header.array(), HEADER_BYTES);
        readPosition += HEADER_BYTES;
        byte[] bytes = new byte[Math.clamp(header.getInt(), 0, (int) Math.min(end - readPosition, Integer.MAX_VALUE))];
        open.read(readPosition, bytes, bytes.length);
        readPosition += bytes.length;
        if (Hashing.hash(bytes) != header.getLong()) {
            throw new DiskException("a scratch file is damaged", null);
        }
        return PAGES.decode(bytes);
    }

    private void giveUp(DiskException cause) {
        LOG.warn("A big transaction can't be run again after a failover: {}. Check the disk.", cause.getMessage());
        close();
    }
}
