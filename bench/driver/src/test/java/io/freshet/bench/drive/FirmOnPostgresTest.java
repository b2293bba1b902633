package io.freshet.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.bench.data.Copy;
import io.freshet.bench.data.Firm;
import io.freshet.bench.data.LumenData;
import io.freshet.bench.data.Source;
import io.freshet.bench.data.Workload;
import io.freshet.bench.verify.Bag;
import io.freshet.bench.verify.History;
import io.freshet.bench.verify.KeptSamples;
import io.freshet.bench.verify.Oracle;
import io.freshet.bench.verify.Sample;
import io.freshet.bench.wire.Endpoint;
import io.freshet.core.Frontier;
import io.freshet.servers.PostgresServer;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** PostgreSQL has a whole firm, and its answers are held against each driver's own record, and against all of them. */
class FirmOnPostgresTest {
    /** The last has regions past r99. */
    private static final List<Copy> COPIES = new Copy(1, 5, true).all();

    private static final Copy LAST = COPIES.getLast();
    private static final List<History> HISTORIES = new ArrayList<>();
    private static final List<Sample> OF_THE_LAST = new ArrayList<>();
    private static final List<Sample> FIRM_WIDE = new ArrayList<>();

    @BeforeAll
    static void load(@TempDir Path scratch) throws Exception {
        try (Connection postgres = PostgresServer.shared().newDatabase();
                Statement sql = postgres.createStatement()) {
            Endpoint server = Endpoint.of(PostgresServer.shared().url(postgres.getCatalog()));
            Gateways gateways = new Gateways(List.of(server), Map.of());
            Map<String, Long> loaded = new HashMap<>();
            for (Copy copy : COPIES) {
                for (Source source : Workload.LUMEN.sources()) {
                    sql.execute("CREATE SCHEMA " + copy.source(source));
                    loaded.put(copy.source(source), 0L);
                }
                LumenData data = LumenData.generate(copy.number(), 0.002);
                HISTORIES.add(new History(scratch.resolve("copy-" + copy.number()), copy));
                Progress unseen = new Progress(new PrintWriter(Writer.nullWriter()), "%d", data.rowCount());
                new Setup(gateways, new Supervisor(), copy).load(data, HISTORIES.getLast(), unseen);
            }
            new Setup(gateways, new Supervisor(), LAST).createUnions();
            sql.execute("ANALYZE; SET jit = off");
            for (Workload.View view : LAST.views(Workload.LUMEN)) {
                sql.execute("CREATE VIEW " + view.name() + " AS " + view.query());
                if (LAST.shares(view.name()) || view.name().matches(".*_(r24|c01)_copy5")) {
                    try (ResultSet rows = sql.executeQuery("TABLE " + view.name())) {
                        (LAST.shares(view.name()) ? FIRM_WIDE : OF_THE_LAST)
                                .add(new Sample(
                                        Sample.Origin.READ, view.name(), null, Frontier.of(loaded), Bag.of(rows)));
                    }
                }
            }
        }
    }

    @Test
    void aDriversOwnRecordIsEnoughForTheViewsOfItsRegionsAndCarriers() throws SQLException {
        assertThat(OF_THE_LAST).hasSize(24);
        assertThat(OF_THE_LAST.stream().filter(sample -> ((Bag) sample.rows()).distinctRows() > 0))
                .hasSizeGreaterThan(15);
        assertThat(differences(OF_THE_LAST, List.of(HISTORIES.getLast()))).isEmpty();
    }

    @Test
    void theFirmWideViewsNeedEveryRecord() throws Exception {
        KeptSamples.write(HISTORIES.getFirst(), FIRM_WIDE);
        List<Sample> kept = KeptSamples.read(HISTORIES.getFirst());
        assertThat(kept).hasSize(40).anyMatch(sample -> sample.view().equals(Firm.POPULAR_VIEW));
        assertThat(differences(kept, HISTORIES)).isEmpty();
        assertThat(differences(kept, HISTORIES.subList(1, HISTORIES.size()))).hasSizeGreaterThan(30);
    }

    @Test
    void noTwoCopiesHaveTheSameViewUnderTwoNames() {
        List<Workload.View> views = COPIES.stream()
                .flatMap(copy -> copy.views(Workload.LUMEN).stream())
                .distinct()
                .toList();
        assertThat(views).hasSize(5 * 560 + 40);
        assertThat(views.stream().map(Workload.View::query)).doesNotHaveDuplicates();
        assertThat(views.stream().map(Workload.View::name)).doesNotHaveDuplicates();
    }

    private static List<String> differences(List<Sample> samples, List<History> histories) throws SQLException {
        try (Oracle oracle = new Oracle(Workload.LUMEN, LAST.views(Workload.LUMEN), histories)) {
            return Parallel.map(samples, 2, (_, sample) -> oracle.judge(sample).stream()).stream()
                    .flatMap((Stream<String> difference) -> difference)
                    .toList();
        }
    }
}
