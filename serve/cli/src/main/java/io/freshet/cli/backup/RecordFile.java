package io.freshet.cli.backup;

import io.freshet.core.codec.Codec;
import io.freshet.core.codec.CodecException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** Writes a gzip file of a format version and then records, each after its length. Gzip's checksum covers it all. */
final class RecordFile<T> implements Closeable {
    /** Versions 1 to 3 have the records of folder formats 2 to 4. */
    static final int VERSION = 4;

    private static final int END = -1;
    private static final int BUFFER_BYTES = 1 << 16;

    private final Codec<T> codec;
    private final DataOutputStream out;

    RecordFile(OutputStream file, Class<T> type) throws IOException {
        this(file, type, VERSION);
    }

    RecordFile(OutputStream file, Class<T> type, int version) throws IOException {
        codec = Codec.of(type);
        out = new DataOutputStream(new GZIPOutputStream(file, BUFFER_BYTES) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        });
        out.writeInt(version);
    }

    static int versionOf(InputStream file, String name) throws IOException {
        try (DataInputStream in = new DataInputStream(new GZIPInputStream(file))) {
            return in.readInt();
        } catch (ZipException | EOFException e) {
            throw new IOException(name + " is damaged: " + e, e);
        }
    }

    /** Reads a file to its last byte, and gives its version. Damage may show only at the end, after some records were handed over. */
    static <T> int read(InputStream file, String name, Class<T> type, Consumer<T> consumer) throws IOException {
        Codec<T> codec = Codec.of(type);
        try (DataInputStream in =
                new DataInputStream(new BufferedInputStream(new GZIPInputStream(file, BUFFER_BYTES)))) {
            int version = in.readInt();
            if (version < 1 || version > Piece.LIST_VERSION) {
                throw new IOException(
                        name + " has format " + version + ", and this build reads formats up to " + Piece.LIST_VERSION);
            }
            for (int length = in.readInt(); length >= 0; length = in.readInt()) {
                consumer.accept(codec.decode(in.readNBytes(length)));
            }
            if (in.read() >= 0) {
                throw new ZipException("data follows the last record");
            }
            file.transferTo(OutputStream.nullOutputStream());
            return version;
        } catch (ZipException | EOFException | CodecException e) {
            throw new IOException(name + " is damaged: " + e, e);
        }
    }

    void append(T record) throws IOException {
        byte[] bytes = codec.encode(record);
        out.writeInt(bytes.length);
        out.write(bytes);
    }

    @Override
    public void close() throws IOException {
        try (out) {
            out.writeInt(END);
        }
    }
}
