package io.freshet.checker.client;

import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.Table;
import io.freshet.checker.model.View;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Examines a cluster that was restored from a backup of the running one, as a new history. */
public final class Heir {
    private static final List<String> ALWAYS_EMPTY = List.of("orphan_shipments", "unknown_carrier_shipments");

    private final Context context;
    private final Verdict verdict;
    private final Connection connection;

    private Heir(Context context, Connection connection) {
        this.context = context;
        this.verdict = context.verdict();
        this.connection = connection;
    }

    /**
     * Connects with the old password.
     *
     * @param before what was acknowledged before the backup began
     * @param after what was acknowledged some time after it ended
     */
    public static void examine(
            Context context, Gateway restored, Frontier before, Frontier after, boolean hasLumen, List<Tally> tallies) {
        Gateway old = context.gateways().pick(0);
        Gateway gateway =
                new Gateway("restored", restored.host(), restored.sqlPort(), restored.httpPort(), old.password());
        try (Connection connection = gateway.connect(Duration.ofMinutes(3))) {
            Heir heir = new Heir(context, connection);
            heir.checkContents(before, after);
            for (Tally tally : tallies) {
                tally.judge(
                        "the restored cluster",
                        Reader.query(connection, "TABLE " + tally.view().name()));
            }
            for (String view : hasLumen ? ALWAYS_EMPTY : List.<String>of()) {
                Rows phantoms = Reader.query(connection, "SELECT * FROM " + view);
                heir.check(phantoms.equals(Rows.NONE), view + " has " + phantoms);
            }
            heir.checkPositions();
            heir.checkRefused(gateway, before);
            heir.checkRefused(gateway, context.judge().published());
        } catch (SQLException e) {
            context.verdict().broken(Promise.RESTORED, "the restored cluster answers " + Client.stateOf(e) + " " + e);
        }
    }

    /** The writers' tickets show which moment was saved. Every table and view must be as it was then. */
    private void checkContents(Frontier before, Frontier after) throws SQLException {
        Frontier moment = Frontier.EMPTY;
        for (String source : View.SOURCES) {
            Set<Long> tickets =
                    Reader.query(connection, "SELECT ticket FROM " + Table.WRITERS.in(source))
                            .counts()
                            .keySet()
                            .stream()
                            .map(Long::valueOf)
                            .collect(Collectors.toSet());
            moment = moment.join(
                    Frontier.of(source, context.judge().ledger(source).lastPositionOf(tickets)));
        }
        verdict.announce("  the backup holds " + moment);
        check(
                moment.covers(before) && after.covers(moment),
                "the backup holds " + moment + ", but was taken between " + before + " and " + after);
        for (String source : View.SOURCES) {
            View table = View.table(source);
            context.judge().judgeCopy(table, moment, Reader.query(connection, table.query()));
        }
        for (View view : View.STANDING) {
            context.judge().judgeCopy(view, moment, Reader.query(connection, "SELECT * FROM " + view.name()));
        }
    }

    private void checkPositions() throws SQLException {
        for (String source : View.SOURCES) {
            execute("UPDATE " + Table.WRITERS.in(source) + " SET commits = commits + 1");
            long position = Client.reported(connection, "freshet.last_commit").at(source);
            long old = context.judge().acknowledged().at(source);
            check(
                    position > old,
                    "a new commit got %s:%d, and the old history has reached %d".formatted(source, position, old));
        }
    }

    private void checkRefused(Gateway gateway, Frontier old) {
        for (View view : View.STANDING) {
            Frontier frontier = old.restrict(view.sources());
            String subscribe = new Feed.Request(view, null, frontier, 0, false).sql();
            checkRefused(gateway, "DECLARE c CURSOR FOR " + subscribe, "FETCH 1 FROM c");
            checkRefused(gateway, "SET freshet.min_frontier = '" + frontier + "'", "SELECT * FROM " + view.name());
        }
    }

    private void checkRefused(Gateway gateway, String first, String second) {
        String answer = "rows";
        try (Connection own = gateway.connect(Duration.ofSeconds(10));
                Statement sql = own.createStatement()) {
            sql.execute(first);
            sql.execute(second);
        } catch (SQLException e) {
            answer = Client.stateOf(e);
        }
        check(answer.equals(Client.TOO_OLD), "%s; %s gave %s".formatted(first, second, answer));
    }

    private void execute(String statement) throws SQLException {
        try (Statement sql = connection.createStatement()) {
            sql.execute(statement);
        }
    }

    private void check(boolean holds, String evidence) {
        verdict.check(Promise.RESTORED, holds, () -> evidence);
    }
}
