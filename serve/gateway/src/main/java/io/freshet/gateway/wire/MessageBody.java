package io.freshet.gateway.wire;

import static io.freshet.gateway.wire.FrontendDecoder.violation;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the fields of one message. Every count is checked against the bytes present before anything is allocated. */
final class MessageBody {
    private static final int CANCEL_REQUEST = 80877102;
    private static final int SSL_REQUEST = 80877103;
    private static final int GSS_REQUEST = 80877104;
    private static final int MAX_NAME_CHARACTERS = 255;
    private static final Frontend.Sync SYNC = new Frontend.Sync();

    private final ByteBuf in;

    MessageBody(ByteBuf in) {
        this.in = in;
    }

    Frontend.Greeting greeting() {
        int code = int32();
        return whole(
                switch (code) {
                    case CANCEL_REQUEST -> new Frontend.CancelRequest(int32(), int32());
                    case SSL_REQUEST -> new Frontend.SslRequest();
                    case GSS_REQUEST -> new Frontend.GssRequest();
                    default -> startup(code >>> 16, code & 0xffff);
                });
    }

    Frontend.Request request(char type) {
        return whole(
                switch (type) {
                    case 'Q' -> new Frontend.Query(string());
                    case 'P' -> new Frontend.Parse(name(), string(), types());
                    case 'B' -> new Frontend.Bind(name(), name(), formats(), values(), formats());
                    case 'D' -> new Frontend.Describe(target(), name());
                    case 'E' -> new Frontend.Execute(name(), Math.max(0, int32()));
                    case 'C' -> new Frontend.Close(target(), name());
                    case 'H' -> new Frontend.Flush();
                    case 'S' -> SYNC;
                    case 'c' -> new Frontend.CopyDone();
                    case 'f' -> new Frontend.CopyFail(string());
                    case 'X' -> new Frontend.Terminate();
                    default ->
                        throw new SqlException(
                                SqlState.FEATURE_NOT_SUPPORTED, "the function call protocol is not supported");
                });
    }

    private <T> T whole(T message) {
        if (in.isReadable()) {
            throw violation("invalid message format");
        }
        return message;
    }

    private Frontend.Startup startup(int major, int minor) {
        if (major != 3) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "unsupported frontend protocol " + major + "." + minor + ": server supports 3.0");
        }
        Map<String, String> parameters = new LinkedHashMap<>();
        for (String name = string(); !name.isEmpty(); name = string()) {
            parameters.put(name, string());
        }
        return new Frontend.Startup(minor, parameters);
    }

    private int[] types() {
        int[] types = new int[count(Integer.BYTES)];
        for (int i = 0; i < types.length; i++) {
            types[i] = in.readInt();
        }
        return types;
    }

    private Formats formats() {
        int count = count(Short.BYTES);
        if (count == 0) {
            return Formats.TEXT;
        }
        boolean[] binary = new boolean[count];
        for (int i = 0; i < count; i++) {
            short code = in.readShort();
            if (code != 0 && code != 1) {
                throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
            }
            binary[i] = code == 1;
        }
        return new Formats(binary);
    }

    private List<byte @Nullable []> values() {
        int count = count(Integer.BYTES);
        List<byte @Nullable []> values = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            int length = int32();
            if (length == -1) {
                values.add(null);
            } else {
                need(length);
                byte[] value = new byte[length];
                in.readBytes(value);
                values.add(value);
            }
        }
        return values;
    }

    private Frontend.Target target() {
        need(1);
        byte kind = in.readByte();
        return switch (kind) {
            case 'S' -> Frontend.Target.STATEMENT;
            case 'P' -> Frontend.Target.PORTAL;
            default -> throw violation("invalid message subtype " + kind);
        };
    }

    private String name() {
        String name = string();
        if (name.length() > MAX_NAME_CHARACTERS) {
            throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the name of a statement or portal is too long");
        }
        return name;
    }

    private String string() {
        int length = in.bytesBefore((byte) 0);
        if (length < 0) {
            throw violation("invalid string in message");
        }
        int start = in.readerIndex();
        in.skipBytes(length + 1);
        if (length == 0) {
            return "";
        }
        if (!ByteBufUtil.isText(in, start, length, UTF_8)) {
            throw new SqlException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
        }
        return in.toString(start, length, UTF_8);
    }

    /** Reads how many items follow, each of at least {@code itemBytes}. */
    private int count(int itemBytes) {
        need(Short.BYTES);
        int count = in.readUnsignedShort();
        need(count * itemBytes);
        return count;
    }

    private int int32() {
        need(Integer.BYTES);
        return in.readInt();
    }

    private void need(int bytes) {
        if (bytes < 0 || bytes > in.readableBytes()) {
            throw violation("insufficient data left in message");
        }
    }
}
