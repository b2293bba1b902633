package io.freshet.postgres.server;

import io.freshet.expr.Collated;
import io.freshet.expr.Collation;
import io.freshet.expr.locale.GlibcOrder;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A server's collations, each as far as Freshet has been found to reproduce it. Its session must be in a transaction. */
@SuppressWarnings("InlineFormatString") // Long queries read better with names.
final class ServerCollations {
    private static final long DEFAULT_OID = 100;
    /** The SQLSTATEs of a server that can't use a collation itself, as when a standby lacks the locale. */
    private static final String UNUSABLE = "(0A|22|42)...";

    /** The columns that hold an ICU locale have had several names, so they are read through JSON. */
    private static final String DEFINITION = """
            SELECT c.oid::regcollation::text, c.collname, c.collisdeterministic,
                   CASE WHEN own THEN c.collprovider ELSE d.datlocprovider END,
                   coalesce(CASE WHEN own THEN c.collcollate ELSE d.datcollate END, ''),
                   coalesce(CASE WHEN own THEN c.collctype ELSE d.datctype END, ''),
                   coalesce(j ->> 'colllocale', j ->> 'colliculocale', j ->> 'datlocale', j ->> 'daticulocale', ''),
                   coalesce(j ->> 'collicurules', j ->> 'daticurules', ''),
                   getdatabaseencoding(),
                   concat(version(), pg_postmaster_start_time())
            FROM pg_collation c, pg_database d, LATERAL (SELECT c.collprovider <> 'd') mine(own),
                 LATERAL (SELECT CASE WHEN own THEN to_jsonb(c) ELSE to_jsonb(d) END) fields(j)
            WHERE d.datname = current_database() AND c.oid = %d""";

    /** Checking one takes a good part of a second, and a catalog is described again at each change of it. */
    private static final Map<Definition, Checked> CHECKED = new ConcurrentHashMap<>();

    /**
     * @param sqlName what follows COLLATE on the server
     * @param process tells the running server, whose libraries can't change, from any other
     */
    private record Definition(
            String sqlName,
            String name,
            boolean deterministic,
            String provider,
            String collate,
            String ctype,
            String locale,
            String rules,
            String encoding,
            String process) {}

    /** One session checks it, and the others wait. Each check holds all its samples, so many at once would fill the heap. */
    private static final class Checked {
        private @Nullable Collation collation;

        synchronized Collation get(ServerCollations asker, Definition definition) throws SQLException {
            if (collation == null) {
                collation = asker.check(definition);
            }
            return collation;
        }
    }

    private final Session session;
    private final Map<Long, Collation> known = new HashMap<>();

    ServerCollations(Session session) {
        this.session = session;
    }

    Collation ofDatabase() throws SQLException {
        return of(DEFAULT_OID);
    }

    /** Null for the default of a database in the C locale, whose text is the same as Freshet's own. */
    @Nullable
    Collated ofColumn(long oid) throws SQLException {
        if (oid != DEFAULT_OID) {
            return new Collated(of(oid), Collated.Strength.IMPLICIT);
        }
        return ofDatabase().equals(Collation.C) ? null : new Collated(ofDatabase(), Collated.Strength.DEFAULT);
    }

    private Collation of(long oid) throws SQLException {
        Collation collation = known.get(oid);
        if (collation == null) {
            Definition definition = session.one(
                    DEFINITION.formatted(oid),
                    row -> new Definition(
                            row.getString(1),
                            row.getString(2),
                            row.getBoolean(3),
                            row.getString(4),
                            row.getString(5),
                            row.getString(6),
                            row.getString(7),
                            row.getString(8),
                            row.getString(9),
                            row.getString(10)));
            collation = CHECKED.computeIfAbsent(definition, _ -> new Checked()).get(this, definition);
            known.put(oid, collation);
        }
        return collation;
    }

    private Collation check(Definition server) throws SQLException {
        boolean icu = server.provider().equals("i");
        boolean libc = server.provider().equals("c");
        boolean bytewise = libc ? isC(server.collate()) : !icu;
        boolean ascii = isC(libc ? server.ctype() : server.locale()) && !icu;
        // Only in these encodings are the bytes in the order that they have in UTF-8.
        Collation.Order bytes =
                server.encoding().matches("UTF8|LATIN1|SQL_ASCII") ? Collation.Order.BYTES : Collation.Order.UNKNOWN;
        String name = !server.name().equals("default") ? server.name() : libc ? server.collate() : server.locale();
        if ((bytewise && ascii) || !server.encoding().equals("UTF8")) {
            Collation.Order order = bytewise ? bytes : Collation.Order.UNKNOWN;
            return new Collation(
                    // The name keeps the server's C apart from Freshet's, which is the way out.
                    !order.equals(Collation.Order.BYTES)
                            ? name + " in " + server.encoding()
                            : server.name().equals("default") && ascii ? "C" : name,
                    order,
                    ascii ? Collation.Letters.ASCII : Collation.Letters.UNKNOWN,
                    server.deterministic());
        }
        session.execute("SAVEPOINT probe");
        try {
            return probe(server, name, bytewise, ascii);
        } catch (SQLException e) {
            if (!String.valueOf(e.getSQLState()).matches(UNUSABLE)) {
                throw e;
            }
            session.execute("ROLLBACK TO probe");
            return new Collation(name, Collation.Order.UNKNOWN, Collation.Letters.UNKNOWN, server.deterministic());
        }
    }

    private Collation probe(Definition server, String name, boolean bytewise, boolean ascii) throws SQLException {
        boolean icu = server.provider().equals("i");
        boolean libc = server.provider().equals("c");
        // Regular expressions, which tell what characters a library knows, need a deterministic collation.
        int unicode = new CollationProbe(session, icu ? "\"und-x-icu\"" : server.sqlName()).unicodeVersion();
        Collation.Order order = bytewise || (libc && server.collate().matches("(?i)C\\.utf-?8"))
                ? Collation.Order.BYTES
                : icu
                        ? Collation.Order.of(Collation.Provider.ICU, server.locale(), server.rules(), unicode)
                        : Collation.Order.of(
                                Collation.Provider.GLIBC,
                                GlibcOrder.tableOf(server.collate()).orElse(GlibcOrder.COMMON_TABLE),
                                "",
                                0);
        Collation.Letters letters = ascii
                ? Collation.Letters.ASCII
                : new Collation.Letters(
                        lettersProvider(server), libc ? server.ctype() : icu ? server.locale() : "", unicode);
        return new CollationProbe(session, server.sqlName())
                .confirm(new Collation(name, order, letters, server.deterministic()));
    }

    private static Collation.Provider lettersProvider(Definition server) {
        return switch (server.provider()) {
            case "i" -> Collation.Provider.ICU;
            case "c" -> Collation.Provider.GLIBC;
            default ->
                server.locale().equals("PG_UNICODE_FAST")
                        ? Collation.Provider.BUILTIN_FULL
                        : Collation.Provider.BUILTIN;
        };
    }

    private static boolean isC(String locale) {
        return locale.equals("C") || locale.equals("POSIX");
    }
}
