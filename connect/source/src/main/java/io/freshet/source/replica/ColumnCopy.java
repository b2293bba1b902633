package io.freshet.source.replica;

import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.ScratchFile;
import io.freshet.core.storage.ScratchFiles;
import io.freshet.runtime.disk.DiskException;
import io.freshet.storage.Spilled;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A table's spilled rows once more, as {@link Stripe}s in a scratch file. The first scan that passes a stripe writes it, and later ones read
 * only the columns that they need. It is a cache: once it is closed or its file has failed, scans read the rows again. Any thread may use it.
 */
final class ColumnCopy {
    private static final Logger LOG = LoggerFactory.getLogger(ColumnCopy.class);
    private static final int STRIPE_ROWS = 4096;
    private static final int STRIPE_BYTES = 512 << 10;

    /** @param bounds where each part starts in the file, and then where the last one ends */
    private record Written(int rows, long[] bounds, int[] checksums) {}

    private final Spilled rows;
    private final ScratchFiles scratch;
    private final long stripePlaces;
    private final Map<Long, Written> written = new ConcurrentHashMap<>();
    private volatile @Nullable ScratchFile file;
    private volatile boolean closed;
    private long length;

    ColumnCopy(Spilled rows, ScratchFiles scratch) {
        long stripes = Math.max(rows.size() / STRIPE_ROWS, rows.byteSize() / STRIPE_BYTES);
        this.rows = rows;
        this.scratch = scratch;
        this.stripePlaces = Math.max(1, RowMapView.END / Long.highestOneBit(2 * stripes + 1));
    }

    /** Where the stripe that has this place ends. */
    long stripeEnd(long place) {
        return (place | (stripePlaces - 1)) + 1;
    }

    /** Gives the stripe that has this place to a reader, which may be broken off and called again. */
    <T> T read(long place, Function<Stripe, T> reader) {
        long end = stripeEnd(place);
        Written found = closed ? null : written.get(end);
        if (found != null) {
            try {
                return reader.apply(new Stripe(found.rows, found.checksums.length, part -> readPart(found, part)));
            } catch (DiskException e) {
                giveUp(e);
            }
        }
        Stripe stripe = Stripe.of(rows, end - stripePlaces, end);
        try {
            write(end, stripe);
        } catch (DiskException e) {
            giveUp(e);
        }
        return reader.apply(stripe);
    }

    synchronized void close() {
        closed = true;
        ScratchFile open = file;
        if (open != null) {
            open.close();
        }
    }

    private void giveUp(DiskException cause) {
        if (!closed) {
            LOG.warn("Scans of a table go on without its copy by columns: {}. Check the disk.", cause.getMessage());
            close();
        }
    }

    private byte[] readPart(Written stripe, int part) {
        byte[] bytes = new byte[(int) (stripe.bounds[part + 1] - stripe.bounds[part])];
        Check.notNull(file, "the file of a stripe").read(stripe.bounds[part], bytes, bytes.length);
        if (checksumOf(bytes) != stripe.checksums[part]) {
            throw new DiskException("a checksum is wrong", null);
        }
        return bytes;
    }

    private synchronized void write(long end, Stripe stripe) {
        if (closed || written.containsKey(end)) {
            return;
        }
        List<byte[]> parts = stripe.parts();
        RowBuilder all =
                new RowBuilder(parts.stream().mapToInt(part -> part.length).sum() + RowFormat.SLACK);
        long[] bounds = new long[parts.size() + 1];
        bounds[0] = length;
        for (int i = 0; i < parts.size(); i++) {
            bounds[i + 1] = length
                    + all.addEncoded(parts.get(i), 0, parts.get(i).length).length();
        }
        ScratchFile open = Objects.requireNonNullElseGet(file, scratch::newFile);
        file = open;
        open.append(all.data(), all.length());
        length += all.length();
        written.put(
                end,
                new Written(
                        stripe.rows(),
                        bounds,
                        parts.stream().mapToInt(ColumnCopy::checksumOf).toArray()));
    }

    private static int checksumOf(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
