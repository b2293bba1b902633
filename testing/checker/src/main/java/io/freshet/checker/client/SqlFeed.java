package io.freshet.checker.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.checker.measure.Meter;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** A subscription's lines, from COPY or from a cursor. */
final class SqlFeed implements Feed {
    private static final Pattern NOTICE = Pattern.compile("is (?:(\\d+)|at least \\d+) ms behind(.*)", Pattern.DOTALL);

    private interface Lines {
        /** The next line. Notices of lag that came before it are added to the list. */
        String next(List<Lag> lags) throws SQLException;
    }

    private final Client client;
    private final Lines lines;

    private SqlFeed(Client client, Lines lines) {
        this.client = client;
        this.lines = lines;
    }

    static SqlFeed copy(Client client, Request request) throws SQLException {
        client.execute(request.settings());
        Connection connection = client.connection();
        CopyOut copy =
                connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + request.sql() + ") TO STDOUT");
        return new SqlFeed(client, lags -> {
            byte[] line = copy.readFromCopy();
            if (line == null) {
                throw new SQLException("the subscription ended without an error");
            }
            SQLWarning notice = connection.getWarnings();
            if (notice != null) {
                lags.addAll(read(notice, client.context.meter()));
                connection.clearWarnings();
            }
            return new String(line, UTF_8).strip();
        });
    }

    static SqlFeed cursor(Client client, Request request) throws SQLException {
        client.execute(request.settings());
        client.execute("DECLARE c CURSOR FOR " + request.sql());
        Queue<String> fetched = new ArrayDeque<>();
        return new SqlFeed(client, _ -> {
            if (fetched.isEmpty()) {
                try (Statement sql = client.connection().createStatement();
                        ResultSet rows = sql.executeQuery("FETCH 500 FROM c")) {
                    while (rows.next()) {
                        fetched.add(Rows.text(rows, 1));
                    }
                }
            }
            return fetched.remove();
        });
    }

    /** The driver hands notices over only with the next line. No two were further apart than the limit of silence. */
    private static List<Lag> read(SQLWarning notices, Meter meter) {
        List<String> texts = new ArrayList<>();
        for (SQLWarning each = notices; each != null; each = each.getNextWarning()) {
            texts.add(String.valueOf(each.getMessage()));
        }
        long now = System.nanoTime();
        List<Lag> lags = new ArrayList<>();
        for (String text : texts) {
            Matcher notice = NOTICE.matcher(text);
            if (!notice.find()) {
                throw new IllegalStateException("a notice gives no lag and reason: " + text);
            }
            meter.toldWhy(Meter.Route.SQL_NOTICE, notice.group(2).replaceFirst(".*waiting for: ", ""));
            long notBefore = now - (texts.size() - lags.size()) * Subscriber.SILENCE.toNanos();
            OptionalLong millis = Stream.ofNullable(notice.group(1))
                    .mapToLong(Long::parseLong)
                    .findAny();
            lags.add(new Lag(millis, notBefore, now));
        }
        return lags;
    }

    @Override
    public Update next() throws SQLException {
        Rows.Builder changes = new Rows.Builder();
        List<Lag> lags = new ArrayList<>();
        String[] line = lines.next(lags).split("\t", 3);
        String frontier = line[0];
        for (; !line[1].equals("0"); line = lines.next(lags).split("\t", 3)) {
            changes.add(line[2], Long.parseLong(line[1]));
        }
        if (!line[0].equals(frontier)) {
            throw new IllegalStateException("lines at " + frontier + " were closed by " + line[0]);
        }
        return new Update(Frontier.parse(frontier), changes.build(), lags);
    }

    @Override
    public void close() {
        client.disconnect();
    }
}
