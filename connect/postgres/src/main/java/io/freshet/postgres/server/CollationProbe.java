package io.freshet.postgres.server;

import io.freshet.expr.Collation;
import io.freshet.expr.locale.Alphabet;
import io.freshet.expr.locale.Repertoire;
import io.freshet.expr.locale.SampleTexts;
import java.sql.SQLException;
import java.util.List;

/** Has a server sort sample strings and change their case under one collation, and compares Freshet's answers with its. */
final class CollationProbe {
    /** Of private use, so it is in no sample. */
    private static final String SEPARATOR = "\uE000";

    /** The C library takes half a minute to sort all the rare characters, and its versions share one table of them. */
    private static final int LIBC_STEP = 128;

    private final Session session;
    private final String collate;

    /** @param sqlName what follows COLLATE on the server */
    CollationProbe(Session session, String sqlName) {
        this.session = session;
        this.collate = " COLLATE " + sqlName;
    }

    /** The newest version of Unicode whose characters the server knows, times ten. */
    int unicodeVersion() throws SQLException {
        List<Boolean> known = session.all(
                "SELECT s" + collate + " ~ '^[[:graph:]]' FROM "
                        + rows(Repertoire.VERSIONS.stream()
                                .map(Repertoire::newIn)
                                .toList()),
                row -> row.getBoolean(1));
        return Repertoire.VERSIONS.get(known.contains(true) ? known.indexOf(true) : known.size() - 1);
    }

    /** The collation, with its order or its letters marked as far as the server's differ. */
    Collation confirm(Collation ours) throws SQLException {
        return new Collation(
                ours.name(),
                confirmOrder(ours),
                casesAlike(ours) ? ours.letters() : Collation.Letters.UNKNOWN,
                ours.deterministic());
    }

    private Collation.Order confirmOrder(Collation ours) throws SQLException {
        if (ours.isBytewise() && ours.letters().provider() != Collation.Provider.GLIBC) {
            return ours.order();
        }
        int step = ours.order().provider() == Collation.Provider.ICU ? 1 : LIBC_STEP;
        List<String> samples = SampleTexts.forOrder(step);
        long[] ranks = session
                .all(
                        "SELECT dense_rank() OVER (ORDER BY s" + collate + ") FROM " + rows(samples),
                        row -> row.getLong(1))
                .stream()
                .mapToLong(Long::longValue)
                .toArray();
        return OrderCheck.agreed(ours, samples, ranks, step == 1);
    }

    private boolean casesAlike(Collation ours) throws SQLException {
        List<String> samples = SampleTexts.forCase();
        Alphabet alphabet = Alphabet.of(ours);
        List<List<String>> theirs = session.all(
                "SELECT lower(s%1$s), upper(s%1$s) FROM ".formatted(collate) + rows(samples),
                row -> List.of(row.getString(1), row.getString(2)));

        return theirs.equals(samples.stream()
                .map(text -> List.of(alphabet.lower(text), alphabet.upper(text)))
                .toList());
    }

    /** The rest of a query whose rows are these strings, as {@code s}, in their order. */
    private static String rows(List<String> texts) {
        return "string_to_table(" + Session.literal(String.join(SEPARATOR, texts)) + ", '" + SEPARATOR
                + "') WITH ORDINALITY sample(s, place) ORDER BY place";
    }
}
