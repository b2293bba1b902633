package io.freshet.checker.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.Shape;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Subscribes to a view of a {@link Warehouse}, and resumes on the next gateway after any failure. */
final class ShelfWatcher extends Client {
    /** What the lines of one row, or of one ticket's parcels, add up to. */
    private record Sum(long count, long numbers) {
        @Nullable
        Sum plus(Sum other) {
            Sum sum = new Sum(count + other.count, numbers + other.numbers);
            return sum.count == 0 && sum.numbers == 0 ? null : sum;
        }
    }

    private final Warehouse.Site site;
    private final String view;
    private final @Nullable Shape shape;
    private final Map<String, Sum> closed = new HashMap<>();
    private @Nullable String frontier;
    private volatile long position;

    /** With no shape the view has every parcel, and this client adds up their {@link Shape#TOTALS}. */
    ShelfWatcher(Context context, Warehouse.Site site, String view, @Nullable Shape shape, int home) {
        super(context, "watcher-of-" + view, home, Duration.ofSeconds(4));
        this.site = site;
        this.view = view;
        this.shape = shape;
    }

    long position() {
        return position;
    }

    @Override
    void takeTurn() throws SQLException {
        try {
            execute("SET freshet.progress_interval = 0");
            String after = frontier == null ? "" : " AFTER '" + frontier + "'";
            follow(connection()
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SUBSCRIBE " + view + after + ") TO STDOUT"));
        } catch (SQLException e) {
            if (!stateOf(e).equals(TOO_OLD)) {
                throw e;
            }
            // A small store keeps no step of this size.
            frontier = null;
            closed.clear();
        } finally {
            disconnect();
        }
    }

    private void follow(CopyOut lines) throws SQLException {
        Map<String, Sum> open = new HashMap<>();
        for (byte[] line = lines.readFromCopy(); line != null && !isStopping(); line = lines.readFromCopy()) {
            String[] fields = new String(line, UTF_8).strip().split("\t", 3);
            long diff = Long.parseLong(fields[1]);
            if (diff != 0) {
                add(fields[2], diff, open);
                continue;
            }
            open.forEach((row, sum) -> closed.merge(row, sum, Sum::plus));
            open.clear();
            frontier = fields[0];
            long reached = Frontier.parse(frontier).at(site.source());
            site.shelves().answered(label(), answerShape(), reached, rows(), System.nanoTime());
            position = reached;
        }
    }

    /** A parcel is its shelf, ticket, number and divisor. */
    private void add(String row, long diff, Map<String, Sum> open) {
        String[] fields = row.split("\t", -1);
        String key = shape == null ? fields[0] + "\t" + fields[1] : row;
        if (!open.containsKey(key)) {
            answerShape().tickets(key).forEach(ticket -> site.shelves().glimpsed(label(), ticket, System.nanoTime()));
        }
        open.merge(key, new Sum(diff, shape == null ? diff * Long.parseLong(fields[2]) : 0), Sum::plus);
    }

    private Rows rows() {
        Rows.Builder rows = new Rows.Builder();
        closed.forEach((row, sum) -> {
            if (shape == null) {
                rows.add(row + "\t" + sum.count() + "\t" + sum.numbers(), 1);
            } else {
                rows.add(row, sum.count());
            }
        });
        return rows.build();
    }

    private Shape answerShape() {
        return shape == null ? Shape.TOTALS : shape;
    }
}
