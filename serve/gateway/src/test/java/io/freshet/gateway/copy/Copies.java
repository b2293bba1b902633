package io.freshet.gateway.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.CopyOption;
import io.freshet.sql.ast.Statement;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Runs COPY's readers and writers on whole tables, without a connection. */
final class Copies {
    private Copies() {}

    /** Loads data that arrives in pieces of the given size. */
    static RowBatch load(TableDef table, String options, byte[] data, int pieceBytes) {
        List<Integer> columns =
                IntStream.range(0, table.columns().size()).boxed().toList();
        CopyLoader loader =
                new CopyLoader(table, columns, CopyOptionsParser.forInput(parse(options), names(table)), 0, null);
        List<byte[]> pieces = new ArrayList<>();
        for (int at = 0; at < data.length; at += pieceBytes) {
            pieces.add(Arrays.copyOfRange(data, at, Math.min(data.length, at + pieceBytes)));
        }
        return loader.read(pieces, true);
    }

    /** What a client would save of a COPY TO. */
    static byte[] dump(TableDef table, String options, RowBatch rows) {
        CopyEncoder encoder =
                new CopyEncoder(table.columns(), CopyOptionsParser.forOutput(parse(options), names(table)));
        ByteBuf messages = Unpooled.buffer();
        encoder.begin(messages);
        for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
            encoder.encode(new RowReader().wrap(row), messages);
        }
        encoder.end(messages);
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        while (messages.isReadable()) {
            byte type = messages.readByte();
            byte[] body = new byte[messages.readInt() - Integer.BYTES];
            messages.readBytes(body);
            data.write(body, 0, type == 'd' ? body.length : 0);
        }
        return data.toByteArray();
    }

    static String text(TableDef table, RowBatch rows) {
        return new String(dump(table, "FORMAT text", rows), UTF_8);
    }

    private static List<CopyOption> parse(String options) {
        return ((Statement.CopyIn) Sql.parse("COPY s.t FROM STDIN (" + options + ")")
                        .getFirst()
                        .statement())
                .options();
    }

    private static List<String> names(TableDef table) {
        return table.columns().stream().map(ColumnDef::name).toList();
    }
}
