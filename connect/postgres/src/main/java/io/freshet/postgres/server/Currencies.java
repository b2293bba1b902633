package io.freshet.postgres.server;

import io.freshet.expr.TypeDetail;
import java.sql.SQLException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds out how a server counts and writes {@code money}, which its {@code lc_monetary} decides, by having it write some. */
final class Currencies {
    private static final String SAMPLES = """
            SELECT scale(amount::numeric), amount::text, (amount * -1)::text FROM (SELECT 1111111::money) one(amount)""";
    /** From the first digit to the last: groups of ones with what separates them, then any point and zeros. */
    private static final Pattern NUMBER =
            Pattern.compile("1+(?:(?<separator>\\D*+)(?<group>1+))*+(?:(?<point>\\D+)0+)?");

    private Currencies() {}

    static TypeDetail.Currency of(Session session) throws SQLException {
        return session.one(SAMPLES, row -> {
            Matcher number = NUMBER.matcher(row.getString(2));
            if (!number.find() || number.group("group") == null) {
                throw new SQLException("money is written in a way that can't be read: " + row.getString(2));
            }
            String separator = number.group("separator");
            return new TypeDetail.Currency(
                    row.getInt(1),
                    // A currency without cents never writes its point.
                    Objects.requireNonNullElse(number.group("point"), separator.equals(".") ? "," : "."),
                    separator,
                    number.group("group").length(),
                    row.getString(2).replace(number.group(), "#"),
                    row.getString(3).replace(number.group(), "#"));
        });
    }
}
