package io.freshet.gateway.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.bound.ResultOrigin;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends the server's messages to a buffer. */
public final class Backend {
    /** A prepared statement's columns or parameters are no longer the ones that the client was told. */
    public static final SqlError STALE_PLAN =
            new SqlError(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");

    private static final int AUTHENTICATION_OK = 0;
    private static final int SASL = 10;
    private static final int SASL_CONTINUE = 11;
    private static final int SASL_FINAL = 12;

    private Backend() {}

    /** A message that has no fields. */
    public enum Signal {
        PARSE_COMPLETE('1'),
        BIND_COMPLETE('2'),
        CLOSE_COMPLETE('3'),
        NO_DATA('n'),
        PORTAL_SUSPENDED('s'),
        EMPTY_QUERY('I'),
        COPY_DONE('c');

        private final char type;

        Signal(char type) {
            this.type = type;
        }
    }

    /** How grave a report is. After a fatal one the connection closes. */
    public enum Severity {
        FATAL,
        ERROR,
        WARNING,
        NOTICE
    }

    /** Where a session stands when it is ready for a query. */
    public enum TransactionStatus {
        IDLE('I'),
        IN_BLOCK('T'),
        FAILED('E');

        private final char code;

        TransactionStatus(char code) {
            this.code = code;
        }
    }

    public static void signal(ByteBuf out, Signal signal) {
        end(out, begin(out, signal.type));
    }

    public static void offerSasl(ByteBuf out, List<String> mechanisms) {
        authentication(out, SASL, String.join("\0", mechanisms) + "\0\0");
    }

    public static void continueSasl(ByteBuf out, String challenge) {
        authentication(out, SASL_CONTINUE, challenge);
    }

    public static void authenticated(ByteBuf out, String saslOutcome) {
        authentication(out, SASL_FINAL, saslOutcome);
        authentication(out, AUTHENTICATION_OK, "");
    }

    private static void authentication(ByteBuf out, int step, String data) {
        int start = begin(out, 'R');
        out.writeInt(step).writeCharSequence(data, UTF_8);
        end(out, start);
    }

    /** Says that the session will use protocol 3.0, without the named extensions. */
    public static void negotiateProtocol(ByteBuf out, List<String> unknownOptions) {
        int start = begin(out, 'v');
        out.writeInt(3 << 16).writeInt(unknownOptions.size());
        unknownOptions.forEach(option -> string(out, option));
        end(out, start);
    }

    public static void backendKey(ByteBuf out, int processId, int secret) {
        int start = begin(out, 'K');
        out.writeInt(processId).writeInt(secret);
        end(out, start);
    }

    public static void parameterStatus(ByteBuf out, String name, String value) {
        int start = begin(out, 'S');
        string(out, name);
        string(out, value);
        end(out, start);
    }

    public static void readyForQuery(ByteBuf out, TransactionStatus status) {
        int start = begin(out, 'Z');
        out.writeByte(status.code);
        end(out, start);
    }

    public static void commandComplete(ByteBuf out, String tag) {
        int start = begin(out, 'C');
        string(out, tag);
        end(out, start);
    }

    public static void parameterDescription(ByteBuf out, List<Integer> oids) {
        int start = begin(out, 't');
        out.writeShort(oids.size());
        oids.forEach(out::writeInt);
        end(out, start);
    }

    public static void rowDescription(
            ByteBuf out, List<ColumnDef> columns, List<ResultOrigin> origins, Formats formats) {
        int start = begin(out, 'T');
        out.writeShort(columns.size());
        for (int i = 0; i < columns.size(); i++) {
            SqlType type = columns.get(i).type();
            string(out, columns.get(i).name());
            ResultOrigin origin = i < origins.size() ? origins.get(i) : ResultOrigin.NONE;
            out.writeInt((int) origin.relation()).writeShort(origin.number());
            out.writeInt(type.oid()).writeShort(type.kind().length()).writeInt(type.modifier());
            out.writeShort(formats.binary(i) ? 1 : 0);
        }
        end(out, start);
    }

    public static void copyInResponse(ByteBuf out, int columns, boolean binary) {
        copyResponse(out, 'G', columns, binary);
    }

    public static void copyOutResponse(ByteBuf out, int columns, boolean binary) {
        copyResponse(out, 'H', columns, binary);
    }

    private static void copyResponse(ByteBuf out, char type, int columns, boolean binary) {
        int start = begin(out, type);
        out.writeByte(binary ? 1 : 0).writeShort(columns);
        for (int i = 0; i < columns; i++) {
            out.writeShort(binary ? 1 : 0);
        }
        end(out, start);
    }

    /**
     * An error or a notice.
     *
     * @param context where it arose, such as a COPY's line and column
     */
    public static void report(ByteBuf out, Severity severity, SqlError error, @Nullable String context) {
        int start = begin(out, severity == Severity.FATAL || severity == Severity.ERROR ? 'E' : 'N');
        field(out, 'S', severity.name());
        field(out, 'V', severity.name());
        field(out, 'C', error.state().code());
        field(out, 'M', error.message());
        field(out, 'D', error.detail());
        field(out, 'W', context);
        // Drivers prepare the statement again when they see the name of the PostgreSQL routine that reports this.
        field(out, 'R', error.equals(STALE_PLAN) ? "RevalidateCachedQuery" : null);
        out.writeByte(0);
        end(out, start);
    }

    private static void field(ByteBuf out, char code, @Nullable String value) {
        if (value != null) {
            out.writeByte(code);
            // A message may quote a client's bad bytes, and a zero among them would end the field early.
            string(out, value.replace('\0', '\uFFFD'));
        }
    }

    /** Starts a DataRow, which {@link #end} finishes. */
    public static int beginDataRow(ByteBuf out) {
        return begin(out, 'D');
    }

    /** Starts a CopyData, which {@link #end} finishes. */
    public static int beginCopyData(ByteBuf out) {
        return begin(out, 'd');
    }

    /** A value of a DataRow or of a binary COPY, after its length. */
    public static void value(ByteBuf out, byte @Nullable [] value) {
        if (value == null) {
            out.writeInt(-1);
        } else {
            out.writeInt(value.length).writeBytes(value);
        }
    }

    private static int begin(ByteBuf out, char type) {
        out.writeByte(type).writeInt(0);
        return out.writerIndex() - Integer.BYTES;
    }

    /** Fills in the length of the message that began at {@code start}. */
    public static void end(ByteBuf out, int start) {
        out.setInt(start, out.writerIndex() - start);
    }

    private static void string(ByteBuf out, String text) {
        ByteBufUtil.writeUtf8(out, text);
        out.writeByte(0);
    }
}
