package io.freshet.cli.backup;

import io.freshet.core.codec.Codec;
import io.freshet.core.codec.CodecException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    RecordFile(Path file, Class<T> type) throws IOException {
        codec = Codec.of(type);
        out = new DataOutputStream(new GZIPOutputStream(Files.newOutputStream(file), BUFFER_BYTES) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        });
        out.writeInt(VERSION);
    }

    static int versionOf(Path file) throws IOException {
        try (DataInputStream in = new DataInputStream(new GZIPInputStream(Files.newInputStream(file)))) {
            return in.readInt();
        } catch (ZipException | EOFException e) {
            throw new IOException(file + " is damaged: " + e, e);
        }
    }

    /** Gives the file's version. Damage may show only at the end, after some records were handed over. */
    static <T> int read(Path file, Class<T> type, Consumer<T> consumer) throws IOException {
        Codec<T> codec = Codec.of(type);
        try (DataInputStream in = new DataInputStream(
                new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES)))) {
            int version = in.readInt();
            if (version < 1 || version > VERSION) {
                throw new IOException(
                        file + " has format " + version + ", and this build reads formats up to " + VERSION);
            }
            for (int length = in.readInt(); length >= 0; length = in.readInt()) {
                consumer.accept(codec.decode(in.readNBytes(length)));
            }
            if (in.read() >= 0) {
                throw new ZipException("data follows the last record");
            }
            return version;
        } catch (ZipException | EOFException | CodecException e) {
            throw new IOException(file + " is damaged: " + e, e);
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
