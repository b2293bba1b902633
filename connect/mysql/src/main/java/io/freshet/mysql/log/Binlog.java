package io.freshet.mysql.log;

import com.github.luben.zstd.ZstdInputStream;
import com.github.shyiko.mysql.binlog.GtidSet;
import com.github.shyiko.mysql.binlog.network.protocol.command.DumpBinaryLogGtidCommand;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Packets;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.table.Bytes;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * A server's log, event by event, with their checksums checked and compressed transactions unpacked. The library's own client would pass
 * over an event that it can't read, and over an exception of its listener's.
 */
public final class Binlog implements AutoCloseable {
    /** The server says something each second, even while it passes over what the reader has. */
    private static final Duration SILENCE = Duration.ofSeconds(15);

    private static final String PREPARATION = """
            SET @source_binlog_checksum = 'CRC32', @master_binlog_checksum = 'CRC32', @source_heartbeat_period = 1000000000,
              @master_heartbeat_period = 1000000000, net_write_timeout = 600""";

    private static final int CHECKSUM_BYTES = 4;
    private static final int COMPRESSION_FIELD = 2;

    private final Session session;
    private final CRC32 checksum = new CRC32();
    private boolean hasChecksums;

    /** The rest of a compressed transaction. */
    private @Nullable DataInputStream payload;

    /** Asks for every transaction but these. The session is of no other use from now on. */
    public Binlog(Session session, Gtids taken) throws IOException {
        this.session = session;
        session.rows(PREPARATION);
        session.setTimeout(SILENCE);
        // A server ends the stream of any other reader that has the same id.
        long id = ThreadLocalRandom.current().nextLong(1L << 31, 1L << 32);
        session.send(new DumpBinaryLogGtidCommand(id, "", 4, new GtidSet(taken.toString())).toByteArray());
    }

    Event next() throws IOException {
        while (true) {
            Event event = payload == null ? receive() : unpack(payload);
            if (event != null && (event.type() != Event.PAYLOAD || !event.whole())) {
                return event;
            }
            closePayload();
            payload = event == null ? null : open(event);
        }
    }

    @Override
    public void close() throws IOException {
        session.close();
        closePayload();
    }

    private Event receive() throws IOException {
        ByteBuffer message = session.packets().next();
        if (Packets.isEnd(message)) {
            throw new IOException("the server ended the stream");
        }
        byte[] data = Packets.arrayOf(message);
        int end = message.limit();
        int type = data[1 + Event.TYPE_AT];
        hasChecksums = type == Event.FORMAT ? data[end - CHECKSUM_BYTES - 1] == 1 : hasChecksums;
        // The server makes these up, or changes them as it sends them.
        boolean madeUp =
                type == Event.FORMAT || type == Event.ROTATE || type == Event.HEARTBEAT || type == Event.HEARTBEAT_V2;
        boolean whole = !session.packets().wasCutShort();
        if (hasChecksums && whole && !madeUp) {
            end -= CHECKSUM_BYTES;
            checksum.reset();
            checksum.update(data, 1, end - 1);
            if ((int) checksum.getValue() != message.getInt(end)) {
                throw new IOException("an event of its log has a wrong checksum");
            }
        }
        return Event.of(data, 1, end, whole);
    }

    private static DataInputStream open(Event event) throws IOException {
        ByteBuffer body = event.body();
        for (long field = Packets.packed(body); field != 0; field = Packets.packed(body)) {
            int length = (int) Packets.packed(body);
            if (field == COMPRESSION_FIELD && body.get(body.position()) != 0) {
                throw new IOException("a transaction is compressed in an unknown way");
            }
            body.position(body.position() + length);
        }
        return new DataInputStream(new BufferedInputStream(new ZstdInputStream(
                new java.io.ByteArrayInputStream(Packets.arrayOf(body), body.position(), body.remaining()))));
    }

    /** Null after the last. */
    private static @Nullable Event unpack(DataInputStream from) throws IOException {
        byte[] header = from.readNBytes(Event.HEADER_BYTES);
        if (header.length == 0) {
            return null;
        }
        long length = Bytes.little(header, Event.LENGTH_AT, Integer.BYTES);
        byte[] data = Arrays.copyOf(header, (int) Math.min(length, Packets.MOST_BYTES));
        from.readFully(data, header.length, data.length - header.length);
        from.skipNBytes(length - data.length);
        return Event.of(data, 0, data.length, data.length == length);
    }

    private void closePayload() throws IOException {
        if (payload != null) {
            payload.close();
        }
    }
}
