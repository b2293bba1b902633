package io.freshet.checker.client;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Shelves;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.Shape;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps two big transactions open on one table, beside small ones and DDL, while subscribers and readers watch it and its views. Many of the
 * transactions abort. Nobody may be shown a row of one that has not committed, or a part of one that has.
 */
public final class Warehouse extends Errand {
    /** The most rows of each shelf. Half as many are still a big transaction. */
    private static final List<Integer> SIZES = List.of(120_000, 120_000, 6);

    private static final Duration CLIENT_LIMIT = Duration.ofMinutes(5);

    /**
     * What its clients share.
     *
     * @param turns a table with a row for each shelf, for commits that change no parcel
     */
    record Site(String source, String parcels, String turns, Shelves shelves) {}

    private final String prefix = uniqueName(BulkLoader.PREFIX);
    private final String totals = prefix + "_totals";
    private final String pairs = prefix + "_pairs";
    private final String everyParcel = prefix + "_all";
    private final Site site;
    private final List<Packer> packers;
    private final boolean hasDdl;

    public Warehouse(Context context, String source, boolean hasDdl, SplittableRandom random) {
        super(context, "warehouse", Duration.ofSeconds(60));
        this.hasDdl = hasDdl;
        String table = source + "." + prefix;
        this.site = new Site(source, table, table + "_turns", new Shelves(SIZES.size()));
        this.packers = IntStream.range(0, SIZES.size())
                .mapToObj(shelf -> new Packer(context, site, shelf, SIZES.get(shelf), random.split()))
                .toList();
    }

    /** One of its views. */
    public String view() {
        return pairs;
    }

    /** Whether a big transaction has been sent, and has had no outcome. */
    public boolean isOpen() {
        return bigPackers().anyMatch(Packer::isOpen);
    }

    public int bigCommits() {
        return bigPackers().mapToInt(Packer::commits).sum();
    }

    public int bigAborts() {
        return bigPackers().mapToInt(Packer::aborts).sum();
    }

    @Override
    void takeTurn() {
        create();
        List<ShelfWatcher> watchers = List.of(
                new ShelfWatcher(context, site, totals, Shape.TOTALS, 0),
                new ShelfWatcher(context, site, pairs, Shape.PAIRS, 1),
                new ShelfWatcher(context, site, everyParcel, null, 0),
                new ShelfWatcher(context, site, everyParcel, null, 1));
        List<Client> others = Stream.concat(readers(), hasDdl ? Stream.of(builder()) : Stream.empty())
                .toList();
        Stream.of(watchers, others, packers).flatMap(List::stream).forEach(Client::start);
        while (!isStopping()) {
            Pause.millis(20);
        }
        end(packers);
        long last = persist(() -> {
            execute("UPDATE " + site.turns() + " SET turns = turns + 1");
            return reported(connection(), "freshet.last_commit").at(site.source());
        });
        while (watchers.stream().anyMatch(watcher -> watcher.position() < last)) {
            Pause.millis(20);
        }
        end(others);
        end(watchers);
        context.verdict()
                .announce("%d big transactions have committed, and %d aborted".formatted(bigCommits(), bigAborts()));
        site.shelves().judge(context.verdict());
        persistIn("DROP TABLE IF EXISTS " + site.parcels() + " CASCADE");
    }

    private Stream<Packer> bigPackers() {
        return packers.stream().limit(2);
    }

    private void create() {
        persistIn("CREATE TABLE IF NOT EXISTS " + site.parcels()
                + " (id int PRIMARY KEY, shelf int, number int, ticket bigint, divisor int)");
        persistIn("CREATE TABLE IF NOT EXISTS " + site.turns() + " (id int PRIMARY KEY, turns int)");
        persistIn("INSERT INTO %s SELECT n - 1, 0 FROM generate_series(1, %d) n ON CONFLICT DO NOTHING"
                .formatted(site.turns(), SIZES.size()));
        persistIn(creating(totals, Shape.TOTALS.over(site.parcels())));
        persistIn(creating(pairs, Shape.PAIRS.over(site.parcels())));
        persistIn(creating(everyParcel, "SELECT shelf, ticket, number, divisor FROM " + site.parcels()));
        Stream.of(totals, pairs, everyParcel).forEach(this::awaitSettled);
    }

    private static String creating(String view, String query) {
        return "CREATE MATERIALIZED VIEW IF NOT EXISTS " + view + " AS " + query;
    }

    /** They read the small views, the gateways' copies of the big one, and the table itself. */
    private Stream<Client> readers() {
        return Stream.of(
                reader(0, Shape.TOTALS, "SELECT * FROM " + totals, 10),
                reader(1, Shape.PAIRS, "SELECT * FROM " + pairs, 10),
                reader(0, Shape.TOTALS, Shape.TOTALS.over(everyParcel), 200),
                tableReader());
    }

    private Client reader(int home, Shape shape, String query, int pauseMillis) {
        return new Client(context, "shelf-reader", home, Duration.ofSeconds(10)) {
            @Override
            void takeTurn() throws SQLException {
                read(this, shape, query);
                Pause.millis(pauseMillis);
            }
        };
    }

    /** Only a view gives its frontier, so the table is read at the moment of one. */
    private Client tableReader() {
        return new Client(context, "shelf-reader", 1, Duration.ofSeconds(10)) {
            @Override
            void takeTurn() throws SQLException {
                execute("BEGIN READ ONLY");
                read(this, Shape.TOTALS, "SELECT * FROM " + totals);
                read(this, Shape.TOTALS, Shape.TOTALS.over(site.parcels()));
                execute("COMMIT");
                Pause.millis(500);
            }
        };
    }

    /** Its view is filled, and its column comes and goes, while the transactions are open. */
    private Client builder() {
        return new Errand(context, "shelf-builder", Duration.ofSeconds(60)) {
            @Override
            void takeTurn() {
                String view = uniqueName(prefix);
                persistIn(creating(view, Shape.TOTALS.over(site.parcels())));
                persist(() -> read(this, Shape.TOTALS, "SELECT * FROM " + view));
                Pause.seconds(1);
                persistIn("ALTER TABLE " + site.parcels() + " ADD COLUMN IF NOT EXISTS note text DEFAULT 'new'");
                persist(() -> read(this, Shape.TOTALS, "SELECT * FROM " + view));
                persistIn("DROP MATERIALIZED VIEW IF EXISTS " + view);
                Pause.seconds(1);
                persistIn("ALTER TABLE " + site.parcels() + " DROP COLUMN IF EXISTS note");
            }
        };
    }

    private Rows read(Client client, Shape shape, String query) throws SQLException {
        Rows rows = Reader.query(client.connection(), query);
        long position = reported(client.connection(), "freshet.frontier").at(site.source());
        site.shelves().answered(client.label() + " of " + query, shape, position, rows, System.nanoTime());
        return rows;
    }

    /** One that doesn't end keeps this errand from ending, which the fault reports. */
    private static void end(List<? extends Client> clients) {
        clients.forEach(Client::stop);
        clients.forEach(client -> client.await(CLIENT_LIMIT));
    }
}
