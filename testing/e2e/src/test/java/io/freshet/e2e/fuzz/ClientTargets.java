package io.freshet.e2e.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.access.ScramVerifier;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.Dataflow;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ValueType;
import io.freshet.gateway.auth.ScramExchange;
import io.freshet.gateway.copy.CopyException;
import io.freshet.gateway.copy.CopyLoader;
import io.freshet.gateway.copy.CopyOptions;
import io.freshet.gateway.copy.CopyOptionsParser;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.settings.StartupOptions;
import io.freshet.gateway.system.SystemCatalog;
import io.freshet.gateway.wire.Frontend;
import io.freshet.gateway.wire.FrontendDecoder;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Command;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.Prepared;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a gateway reads from its clients. The only way to refuse it is with a SQLSTATE. */
final class ClientTargets {
    private static final Path SQL_SAMPLES = Path.of(System.getProperty("freshet.root"), "query/sql/src/test/resources");

    private ClientTargets() {}

    private static boolean passes(Runnable parse) {
        try {
            return Allowance.within(() -> {
                parse.run();
                return true;
            });
        } catch (SqlException e) {
            assertThat(e.state()).isNotEqualTo(SqlState.INTERNAL_ERROR);
            return false;
        } catch (CopyException e) {
            assertThat(e.place()).contains("line ");
            return false;
        }
    }

    private static List<byte[]> bytes(String... texts) {
        return Stream.of(texts).map(text -> text.getBytes(ISO_8859_1)).toList();
    }

    private static Prepared bind(Parsed parsed, Catalog catalog) {
        AtomicLong ids = new AtomicLong(catalog.version() << Integer.SIZE);
        return Sql.bind(parsed, new Environment(catalog, SystemCatalog.OBJECTS, ids::incrementAndGet), List.of());
    }

    private static Catalog sampleCatalog() throws IOException {
        Catalog catalog = Catalog.empty(List.of("s", "other"));
        for (Parsed parsed : Sql.parse(Files.readString(SQL_SAMPLES.resolve("schema.sql")))) {
            catalog = catalog.apply(((Bound.Define) bind(parsed, catalog).statement()).changes());
        }
        return catalog;
    }

    /** The framing of PostgreSQL's protocol, the startup packet and SCRAM. The first byte says whether it has logged in. */
    static final class Protocol implements Target {
        private static final int PIECE_BYTES = 7;

        private final ScramVerifier verifier = ScramVerifier.of("secret", new byte[ScramVerifier.SALT_BYTES]);

        private static String framed(String type, String body) {
            return type
                    + new String(
                            ByteBuffer.allocate(Integer.BYTES)
                                    .putInt(Integer.BYTES + body.length())
                                    .array(),
                            ISO_8859_1)
                    + body;
        }

        @Override
        public List<byte[]> samples() {
            return bytes(
                    "\0" + framed("", "\4\322\26/")
                            + framed("", "\0\3\0\0user\0ana\0options\0-c statement_timeout=5s --my.x=a\\ b\0\0")
                            + framed("p", "n,,n=,r=abc") + framed("p", "c=biws,r=abcdef,p=AAAA"),
                    "\1" + framed("P", "s\0SELECT $1\0\0\1\0\0\0\27") + framed("B", "\0s\0\0\1\0\1\0\1\0\0\0\4abcd\0\0")
                            + framed("D", "P\0") + framed("E", "\0\0\0\0\5") + framed("C", "Ss\0") + framed("S", ""),
                    "\1" + framed("Q", "COPY t FROM STDIN\0") + framed("d", "1\n") + framed("f", "no\0")
                            + framed("X", ""));
        }

        @Override
        public boolean accepts(byte[] input) {
            FrontendDecoder decoder = new FrontendDecoder();
            if (Target.chosen(List.of(false, true), input)) {
                decoder.authenticated();
            }
            EmbeddedChannel channel = new EmbeddedChannel(decoder);
            for (int at = 1; at < input.length; at += PIECE_BYTES) {
                channel.writeInbound(Unpooled.wrappedBuffer(input, at, Math.min(PIECE_BYTES, input.length - at)));
            }
            List<Object> messages = List.copyOf(channel.inboundMessages());
            channel.finishAndReleaseAll();
            return passes(() -> follow(messages));
        }

        private void follow(List<Object> messages) {
            ScramExchange exchange = null;
            for (Object message : messages) {
                switch (message) {
                    case Frontend.Garbled garbled -> throw garbled.error();
                    case Frontend.Refused refused -> throw refused.error();
                    case Frontend.Startup startup -> {
                        var _ = new Settings(
                                StartupOptions.parse(startup.parameters().getOrDefault("options", "")), _ -> true);
                    }
                    case Frontend.SaslResponse(byte[] body) -> {
                        if (exchange == null) {
                            exchange =
                                    new ScramExchange(verifier, null, "SCRAM-SHA-256", new String(body, UTF_8), "def");
                        } else {
                            assertThat(exchange.finish(new String(body, UTF_8))).isEmpty();
                        }
                    }
                    default -> {}
                }
            }
        }
    }

    /** Parameters and fields of every type, in text and in binary. What is accepted can be written again in both. */
    static final class Values implements Target {
        private static final List<String> TEXTS = List.of(
                "1",
                "-12.5e3",
                "t",
                "NaN",
                "2024-02-29",
                "01:02:03.5",
                "2024-02-29 01:02:03.5+01:30",
                "1 year 2 days 03:04:05",
                "P1Y2M3DT4H",
                "\\x00ff",
                "00000000-0000-0001-0000-000000000002",
                "{\"a\": [1.5e2, null, \"\\u00e9\"]}");

        private record Form(ValueType type, boolean array, boolean binary) {}

        private final List<Form> forms = Stream.of(TypeKind.values())
                .filter(kind -> kind.isComplete() && kind.arrayOid() != 0)
                .map(SqlType::of)
                .flatMap(type -> Stream.of(type, type.array()))
                .flatMap(type ->
                        Stream.of(false, true).map(binary -> new Form(ValueType.of(type), type.isArray(), binary)))
                .toList();

        @Override
        public List<byte[]> samples() {
            List<byte[]> samples = new ArrayList<>();
            for (Form form : forms) {
                for (String text : TEXTS) {
                    String written = form.array ? "{\"" + text.replaceAll("[\"\\\\]", "\\\\$0") + "\",NULL}" : text;
                    passes(() -> {
                        Datum value = form.type.parse(written);
                        samples.add(Target.choosing(
                                forms.indexOf(form), form.binary ? form.type.send(value) : written.getBytes(UTF_8)));
                    });
                }
            }
            return samples;
        }

        @Override
        public boolean accepts(byte[] input) {
            Form form = Target.chosen(forms, input);
            byte[] bytes = Target.rest(input);
            return passes(() -> {
                Datum value = form.binary ? form.type.receive(bytes) : form.type.parse(bytes, 0, bytes.length);
                assertThat(form.type.formatUtf8(value)).isNotNull();
                assertThat(form.type.send(value)).isNotNull();
            });
        }
    }

    /** The lexer, the parser and the binder, and for a view the compiler too. */
    static final class Statements implements Target {
        private final Catalog catalog;

        Statements() throws IOException {
            catalog = sampleCatalog();
        }

        @Override
        public List<byte[]> samples() throws IOException {
            return Stream.concat(
                            Files.readAllLines(SQL_SAMPLES.resolve("statements.sql")).stream(),
                            Stream.of(
                                    "PREPARE p (int) AS SELECT $1; EXECUTE p (1 + 2)",
                                    "BEGIN; SAVEPOINT a; ROLLBACK TO a; SET my.x = 1",
                                    "COPY (SUBSCRIBE w WHERE a = 1 AFTER 's:1') TO STDOUT",
                                    "GRANT SELECT ON w, s.t TO public"))
                    .filter(line -> !line.isBlank() && !line.startsWith("--"))
                    .flatMap(line -> line.startsWith("SELECT")
                            ? Stream.of(line, "CREATE MATERIALIZED VIEW v AS " + line)
                            : Stream.of(line))
                    .map(line -> line.getBytes(UTF_8))
                    .toList();
        }

        @Override
        public boolean accepts(byte[] input) {
            // The protocol can't carry a zero byte in a statement.
            String text = new String(input, UTF_8).replace('\0', ' ');
            return passes(() -> {
                var _ = Sql.template(text);
                Sql.parse(text).stream()
                        .filter(parsed -> !(parsed.statement() instanceof Command))
                        .forEach(this::compile);
            });
        }

        private void compile(Parsed parsed) {
            if (bind(parsed, catalog).statement() instanceof Bound.Define define) {
                for (CatalogChange change : define.changes()) {
                    if (change instanceof CatalogChange.CreateView create) {
                        Dataflow.check(create.view());
                    }
                }
            }
        }
    }

    /** COPY's three formats. The outcome must not depend on how the input is cut into messages. */
    static final class Copy implements Target {
        private static final List<String> OPTIONS = List.of(
                "FORMAT text",
                "FORMAT csv, HEADER",
                "FORMAT binary",
                "FORMAT csv, DELIMITER ';', ESCAPE '\\', NULL 'none', DEFAULT 'usual', ENCODING 'LATIN1'");

        private final TableDef table;
        private final List<CopyOptions> options;

        Copy() throws IOException {
            table = sampleCatalog().tables().stream()
                    .filter(each -> each.source().equals("other"))
                    .findFirst()
                    .orElseThrow();
            List<String> names = table.columns().stream().map(ColumnDef::name).toList();
            options = OPTIONS.stream()
                    .map(text -> (Statement.CopyIn) Sql.parse("COPY other.t FROM STDIN (" + text + ")")
                            .getFirst()
                            .statement())
                    .map(copy -> CopyOptionsParser.forInput(copy.options(), names))
                    .toList();
        }

        @Override
        public List<byte[]> samples() {
            String absent = "\377\377\377\377";
            return bytes(
                    "\0001\t2\ta\\tb\\101\\x41\t\\N\n2\t3\t\t4\n\\.\n",
                    "\1\357\273\277id,year,value,position\r\n1,2,\"a,\"\"b\"\"\nc\",\r\n\r\n2,,x,3",
                    "\2PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0" + "\0\4\0\0\0\4\0\0\0\1" + absent + "\0\0\0\2ab" + absent
                            + "\377\377",
                    "\0031;none;\"\351\\\"\";usual\n");
        }

        @Override
        public boolean accepts(byte[] input) {
            byte[] data = Target.rest(input);
            List<byte[]> single = IntStream.range(0, data.length)
                    .mapToObj(i -> new byte[] {data[i]})
                    .toList();
            List<RowBatch> whole = load(Target.chosen(options, input), List.of(data));
            assertThat(load(Target.chosen(options, input), single)).isEqualTo(whole);
            return !whole.isEmpty();
        }

        private List<RowBatch> load(CopyOptions chosen, List<byte[]> pieces) {
            List<RowBatch> rows = new ArrayList<>();
            passes(() -> rows.add(new CopyLoader(table, List.of(0, 1, 2, 3), chosen, 0, null).read(pieces, true)));
            return rows;
        }
    }

    static final class Frontiers implements Target {
        @Override
        public List<byte[]> samples() {
            return bytes("carriers:77,orders:120,shipments:9100", "a:0,time:1700000000000000", "");
        }

        @Override
        public boolean accepts(byte[] input) {
            return passes(() -> {
                Frontier frontier = Frontier.parse(new String(input, UTF_8));
                assertThat(Frontier.parse(frontier.toString())).isEqualTo(frontier);
            });
        }
    }
}
