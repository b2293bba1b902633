package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Sighting;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.View;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Creates a view, reads it and drops it, each through another gateway, again and again until it is stopped. */
public final class Scaffolder extends Errand {
    private static final String NO_SUCH_VIEW = "42P01";
    /** Adds no row at any real moment, but makes the first fill join Lumen's two largest tables. */
    private static final String BALLAST = """
             UNION ALL SELECT s.id, s.order_id, s.weight_kg
            FROM shipments.shipments s LEFT JOIN orders.orders o ON o.id = s.order_id WHERE o.id IS NULL""";

    private final boolean isHeavy;
    private final List<String> dropped = new ArrayList<>();

    /** A heavy view needs Lumen's tables. */
    public Scaffolder(Context context, boolean isHeavy) {
        super(context, "scaffolder", Duration.ofSeconds(10));
        this.isHeavy = isHeavy;
    }

    @Override
    void takeTurn() {
        View view = View.PAIRS.renamed(uniqueName("scratch"));
        Frontier acknowledged = context.judge().acknowledged();
        Optional<Boolean> created = create(view);
        reachedMidway();
        moveOn();
        Optional<Sighting> first = persist(() -> read(view));
        first.ifPresent(sighting -> context.judge().saw(sighting, Promise.CATALOG, acknowledged));
        created.ifPresent(exists -> checkExists(view, exists, first, "CREATE"));
        persistIn("DROP MATERIALIZED VIEW IF EXISTS " + view.name());
        dropped.add(view.name());
        moveOn();
        if (first.isPresent()) {
            checkExists(view, false, persist(() -> read(view)), "DROP");
        }
    }

    @Override
    public void review() {
        catchUpWithCatalog();
        Rows listed = persist(() -> Reader.query(connection(), "SELECT name FROM freshet.views"));
        for (String view : dropped) {
            context.verdict()
                    .check(
                            Promise.NEVER_LATE,
                            !listed.counts().containsKey(view),
                            () -> view + " is back after its DROP");
        }
        disconnect();
    }

    /** Whether the view was created, if that is known. */
    private Optional<Boolean> create(View view) {
        try {
            execute(view.create() + (isHeavy ? BALLAST : ""));
            return Optional.of(true);
        } catch (SQLException e) {
            failed(e);
            Pause.millis(graceAfter(e).toMillis());
            return isOutcomeUnknown(e) ? Optional.empty() : Optional.of(false);
        }
    }

    private Optional<Sighting> read(View view) throws SQLException {
        try {
            return Optional.of(Reader.read(this, view, null));
        } catch (SQLException e) {
            if (stateOf(e).equals(NO_SUCH_VIEW)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private void checkExists(View view, boolean expected, Optional<Sighting> sighting, String statement) {
        context.verdict()
                .check(
                        Promise.CATALOG,
                        sighting.isPresent() == expected,
                        () -> "%s found that %s %s, against the answer to its %s"
                                .formatted(label(), view.name(), expected ? "is missing" : "exists", statement));
    }
}
