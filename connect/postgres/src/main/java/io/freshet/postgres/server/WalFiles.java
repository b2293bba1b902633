package io.freshet.postgres.server;

import io.freshet.core.Check;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyDual;

/** Looks for records in a server's own log files, as a physical standby would read them. That needs no slot. */
public final class WalFiles {
    private static final int DATA_HEADER_BYTES = 25;
    private static final int RECORD_HEADER_BYTES = 24;
    // The kind of a record is in the third word of its header: its operation, and then whose it is.
    private static final long KIND_BITS = 0xffff_ff70L;
    private static final long COMMIT = 0x100;
    private static final int LONGEST_RECORD = 1 << 24;

    /** The first record's header ends within this, even behind padding and a page's header. */
    private static final int FIRST_HEADER_BYTES = 80;

    /** For a stretch that starts behind a switch of files, or inside a record. */
    private static final int SLACK_BYTES = 1 << 20;

    /** More than a transaction's id, the longest name of a prepared one, and its end. */
    private static final int RECENT_BYTES = 256;

    /** A standby's report that confirms no position. */
    private static final byte[] STILL_HERE = Arrays.copyOf(new byte[] {'r'}, 34);

    /** One that is running. A prepared one has a name, as the server stores it. */
    @SuppressWarnings("ArrayRecordComponent") // None is compared.
    public record Transaction(int xid, byte @Nullable [] name) {
        /** The commit of a prepared transaction has no id in its header. Its body has that, just before the name. */
        private Stream<byte[]> signatures() {
            return name == null
                    ? Stream.empty()
                    : Stream.of(ByteOrder.LITTLE_ENDIAN, ByteOrder.BIG_ENDIAN)
                            .map(order -> ByteBuffer.allocate(Integer.BYTES + name.length + 1)
                                    .order(order)
                                    .putInt(xid)
                                    .put(name)
                                    .array());
        }
    }

    /** A file of a relation, as the log names it in the record that makes it and in each that changes it. */
    public record DataFile(int tablespace, int database, int number) {
        private DataFile inOtherByteOrder() {
            return new DataFile(
                    Integer.reverseBytes(tablespace), Integer.reverseBytes(database), Integer.reverseBytes(number));
        }
    }

    public enum Finding {
        PRESENT,
        ABSENT,
        /** The server no longer has that part of its log, or won't send it. */
        UNKNOWN
    }

    private interface Bytes {
        void accept(long position, byte next);
    }

    private final Session session;
    private final int timeline;
    private WalPages pages = new WalPages(1, 1);
    private @Nullable CopyDual copy;
    private ByteBuffer unread = ByteBuffer.allocate(0);
    private long reached;

    /** The first bytes of the page that is being read, which are zero only in a blank one. */
    private int magic;

    /** Where the file ends that has had a blank page, or 0. */
    private long blankUntil;

    /**
     * Each question must start where the last one ended, or later.
     *
     * @param session opened for replication, on a server whose log is past what is asked for; it serves nothing else afterwards
     * @param timeline the one on which the server's history passed there
     */
    public WalFiles(Session session, int timeline) {
        this.session = session;
        this.timeline = timeline;
    }

    public Finding find(Mark commit) throws SQLException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            readAsEvidence(commit.start(), commit.end(), (_, next) -> bytes.write(next));
        } catch (SQLException e) {
            if (Sessions.isOutage(e)) {
                throw e;
            }
            return Finding.UNKNOWN;
        }
        // Where the time is within the record depends on what else it holds, and its bytes' order on the machine.
        ByteBuffer record = ByteBuffer.wrap(bytes.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
        boolean hasTime = IntStream.rangeClosed(0, record.limit() - Long.BYTES)
                .mapToLong(record::getLong)
                .anyMatch(word -> word == commit.micros() || Long.reverseBytes(word) == commit.micros());
        return hasTime ? Finding.PRESENT : Finding.ABSENT;
    }

    /** A digest of the record that starts here, or null if that part of the log is gone. */
    @Nullable
    Long digestAt(long start) throws SQLException {
        CRC32C digest = new CRC32C();
        try {
            digest.update(recordAt(start));
        } catch (SQLException e) {
            if (Sessions.isOutage(e)) {
                throw e;
            }
            return null;
        }
        return digest.getValue();
    }

    /** A digest of the last stretch of the log before a record's end. It fails if that part of the log is gone. */
    public long digestBefore(long end) throws SQLException {
        CRC32C digest = new CRC32C();
        readAsEvidence(WalPages.of(session).startOfStretchBefore(end), end, (_, next) -> digest.update(next));
        return digest.getValue();
    }

    /** Where the log first names each of these files of one database between two positions, if it does. */
    public Map<DataFile, Long> firstNamed(Set<DataFile> files, long from, long upto) throws SQLException {
        int database = files.iterator().next().database();
        Map<DataFile, Long> found = new HashMap<>();
        int[] words = new int[3];
        read(from, position -> position < upto, (position, next) -> {
            for (int i = 0; i < words.length; i++) {
                int incoming = i + 1 < words.length ? words[i + 1] : next;
                words[i] = words[i] >>> Byte.SIZE | incoming << (Integer.SIZE - Byte.SIZE);
            }
            if (words[1] == database || words[1] == Integer.reverseBytes(database)) {
                DataFile file = new DataFile(words[0], words[1], words[2]);
                Stream.of(file, file.inOtherByteOrder())
                        .filter(files::contains)
                        .forEach(named -> found.putIfAbsent(named, position));
            }
        });
        return found;
    }

    /** The ids of those of these transactions that may have committed between two records' ends. */
    public Set<Integer> committed(List<Transaction> transactions, long after, long upto) throws SQLException {
        Set<Integer> xids = transactions.stream().map(Transaction::xid).collect(Collectors.toSet());
        List<Map.Entry<Integer, byte[]>> signatures = transactions.stream()
                .flatMap(each -> each.signatures().map(signature -> Map.entry(each.xid(), signature)))
                .toList();
        Set<Integer> found = new HashSet<>();
        long[] header = new long[3];
        ByteBuffer recent = ByteBuffer.allocate(2 * RECENT_BYTES).position(RECENT_BYTES);
        read(after, position -> position < upto, (position, next) -> {
            if (!recent.hasRemaining()) {
                recent.position(RECENT_BYTES).compact();
            }
            recent.put(next);
            for (int i = 0; next == 0 && i < signatures.size(); i++) {
                if (endsWith(recent, signatures.get(i).getValue())) {
                    found.add(signatures.get(i).getKey());
                }
            }
            header[2] = header[2] >>> Byte.SIZE | (long) next << (Long.SIZE - Byte.SIZE);
            if (position % Long.BYTES == Long.BYTES - 1) {
                int xid = (int) (header[0] >>> Integer.SIZE);
                if ((header[2] & KIND_BITS) == COMMIT && mayBeHeader(header[1], position, after)) {
                    IntStream.of(xid, Integer.reverseBytes(xid))
                            .filter(xids::contains)
                            .forEach(found::add);
                }
                header[0] = header[1];
                header[1] = header[2];
            }
        });
        return found;
    }

    /**
     * A row's bytes can look like the rest of a commit's header. But a real one names where the record before it starts, and only for the
     * first is that before the stretch.
     */
    private static boolean mayBeHeader(long previous, long position, long after) {
        return position - after < FIRST_HEADER_BYTES
                || LongStream.of(previous, Long.reverseBytes(previous))
                        .anyMatch(start -> start < position && start > after - SLACK_BYTES);
    }

    @SuppressWarnings("ByteBufferBackingArray") // It was allocated here.
    private static boolean endsWith(ByteBuffer bytes, byte[] end) {
        return Arrays.equals(bytes.array(), bytes.position() - end.length, bytes.position(), end, 0, end.length);
    }

    private ByteBuffer recordAt(long start) throws SQLException {
        ByteArrayList bytes = new ByteArrayList(RECORD_HEADER_BYTES);
        read(
                start,
                _ -> bytes.size() < RECORD_HEADER_BYTES || bytes.size() < lengthOf(bytes),
                (_, next) -> bytes.add(next));
        return ByteBuffer.wrap(bytes.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** A record starts with its length. Read in the other order of bytes, that is huge, and only the header is taken. */
    private static int lengthOf(ByteArrayList record) {
        int length = ByteBuffer.wrap(record.elements())
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt();
        return length < LONGEST_RECORD ? length : 0;
    }

    /**
     * Reads a stretch by which a history is known, as the first question. PostgreSQL leaves pages blank only at a file's end, after a
     * switch, so those are part of its history. A server that starts on an empty file has them before what it has written since.
     */
    private void readAsEvidence(long start, long end, Bytes reader) throws SQLException {
        long written = session.position();
        read(start, position -> position < end, reader);
        read(reached, position -> position < Math.min(written, blankUntil), (_, _) -> {});
    }

    private void onHeaderByte(long position, byte next) throws SQLException {
        long offset = position % pages.pageBytes();
        magic = offset == 0 ? next : magic | next;
        if (offset == 1 && magic == 0) {
            blankUntil = pages.startOfFileBefore(position) + pages.segmentBytes();
        } else if (offset == 1 && position < blankUntil) {
            throw new SQLException("the log is blank before position " + position);
        }
    }

    /** Gives the records' bytes, without the pages' headers, for as long as the next position is wanted. */
    private void read(long start, LongPredicate wanted, Bytes reader) throws SQLException {
        if (copy == null) {
            pages = WalPages.of(session);
            reached = start - start % pages.pageBytes();
            copy = session.copies()
                    .copyDual("START_REPLICATION PHYSICAL " + Session.lsn(reached) + " TIMELINE " + timeline);
        }
        Check.that(start >= reached, "the log has been read past position %d", start);
        copy.writeToCopy(STILL_HERE, 0, STILL_HERE.length);
        copy.flushCopy();
        while (reached < start || wanted.test(reached)) {
            if (unread.hasRemaining()) {
                byte next = unread.get();
                if (pages.isInHeader(reached)) {
                    onHeaderByte(reached, next);
                } else if (reached >= start) {
                    reader.accept(reached, next);
                }
                reached++;
                continue;
            }
            byte[] frame = copy.readFromCopy();
            if (frame == null) {
                throw new SQLException("the timeline ends at position " + reached);
            }
            unread = ByteBuffer.wrap(frame).position(frame[0] == 'w' ? DATA_HEADER_BYTES : frame.length);
        }
    }
}
