package io.freshet.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.bench.data.Copy;
import io.freshet.bench.data.LumenData;
import io.freshet.bench.data.Source;
import io.freshet.bench.data.Workload;
import io.freshet.bench.measure.Meters;
import io.freshet.bench.traffic.Traffic;
import io.freshet.bench.verify.Bag;
import io.freshet.bench.verify.Filter;
import io.freshet.bench.verify.Findings;
import io.freshet.bench.verify.History;
import io.freshet.bench.verify.Oracle;
import io.freshet.bench.verify.Sample;
import io.freshet.bench.verify.Seen;
import io.freshet.bench.wire.Endpoint;
import io.freshet.core.Frontier;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives real PostgreSQL with the benchmark's writers, and holds the oracle against PostgreSQL's own answers. */
class LumenOnPostgresTest {
    /** The writers' connections for this rate stay under PostgreSQL's usual limit of 100. */
    private static final int RATE = 800;

    private static final Frontier LOADED = Frontier.parse("carriers:0,orders:0,shipments:0");
    private static final List<Sample> BEFORE = new ArrayList<>();
    private static final List<Sample> AFTER = new ArrayList<>();

    private static Oracle oracle;

    @BeforeAll
    static void drive(@TempDir Path scratch) throws Exception {
        try (Connection postgres = PostgresServer.shared().newDatabase();
                Statement sql = postgres.createStatement()) {
            for (String source : Workload.LUMEN.sourceNames()) {
                sql.execute("CREATE SCHEMA " + source);
            }
            Gateways gateways = new Gateways(List.of(endpoint(postgres.getCatalog())), Map.of());
            LumenData data = LumenData.generate(11, 0.002);
            History history = new History(scratch);
            Run run = new Run(new Supervisor(), new Meters(LOADED, RATE), new Findings(), history, Copy.ALONE, false);
            new Setup(gateways, run.supervisor(), Copy.ALONE)
                    .load(data, history, new Progress(new PrintWriter(Writer.nullWriter()), "%d", data.rowCount()));
            sql.execute("ANALYZE; SET jit = off");
            for (Workload.View view : Workload.LUMEN.views()) {
                sql.execute("CREATE VIEW " + view.name() + " AS " + view.query());
            }
            BEFORE.addAll(readOneRegionAndCarrier(sql, LOADED));
            write(run, new Traffic(data), gateways);
            AFTER.addAll(readOneRegionAndCarrier(sql, run.meters().heads()));
            oracle = new Oracle(Workload.LUMEN, history);
        }
    }

    @AfterAll
    static void close() throws SQLException {
        oracle.close();
    }

    @Test
    void theOracleAgreesWithPostgresAtEachFrontier() throws SQLException {
        assertThat(AFTER).hasSize(64);
        assertThat(AFTER.stream().filter(sample -> ((Bag) sample.rows()).distinctRows() > 0))
                .hasSizeGreaterThan(50);
        for (int i = 0; i < AFTER.size(); i++) {
            assertThat(oracle.judge(BEFORE.get(i))).isEmpty();
            assertThat(oracle.judge(AFTER.get(i))).isEmpty();
        }
    }

    @Test
    void theOracleCatchesAnAnswerFromAnotherFrontier() throws SQLException {
        Sample totals = named("shipment_totals");
        assertThat(oracle.judge(new Sample(totals.origin(), totals.view(), null, LOADED, totals.rows())))
                .hasValueSatisfying(text -> assertThat(text).contains("shipment_totals", "2 rows"));
    }

    @Test
    void theOracleJudgesRowsInAFileAlike(@TempDir Path folder) throws SQLException, IOException {
        for (Sample sample : AFTER) {
            List<String> lines = new ArrayList<>();
            ((Bag) sample.rows()).forEach((row, copies) -> lines.addAll(Collections.nCopies((int) copies, row)));
            Path file = Files.write(folder.resolve(sample.view()), lines);
            Sample inFile = new Sample(sample.origin(), sample.view(), null, sample.frontier(), new Seen.InFile(file));
            assertThat(oracle.judge(inFile)).isEmpty();
            if (!lines.isEmpty()) {
                Files.write(file, lines.subList(0, 1), StandardOpenOption.APPEND);
                assertThat(oracle.judge(inFile))
                        .hasValueSatisfying(text -> assertThat(text).contains("1 rows", "+1 ("));
                Files.write(file, lines.subList(1, lines.size()));
                assertThat(oracle.judge(inFile))
                        .hasValueSatisfying(text -> assertThat(text).contains("1 rows", "-1 ("));
            }
        }
    }

    @Test
    void theOracleCatchesRowsThatAFilterShouldHaveLeftOut() throws SQLException {
        Sample all = named("fleet_by_region");
        assertThat(oracle.judge(
                        new Sample(all.origin(), all.view(), new Filter("region", "r01"), all.frontier(), all.rows())))
                .isPresent();
    }

    private static void write(Run run, Traffic traffic, Gateways gateways) {
        Map<Source, Long> positions = new ConcurrentHashMap<>();
        try (Writers writers =
                new Writers(run, traffic, gateways, RATE, 1, (_, source) -> positions.merge(source, 1L, Long::sum))) {
            writers.start(new SplittableRandom(1));
            writers.send(traffic.renameHotCarrier());
            run.supervisor()
                    .await(
                            () -> positions.getOrDefault(Source.SHIPMENTS, 0L) > 2000,
                            Duration.ofMinutes(2),
                            positions::toString);
            writers.finish();
        }
    }

    private static List<Sample> readOneRegionAndCarrier(Statement sql, Frontier frontier) throws SQLException {
        List<Sample> samples = new ArrayList<>();
        for (Workload.View view : Workload.LUMEN.views()) {
            if (view.name().matches(".*(01|\\D)")) {
                try (ResultSet rows = sql.executeQuery("SELECT * FROM " + view.name())) {
                    samples.add(new Sample(Sample.Origin.WHOLE_VIEW, view.name(), null, frontier, Bag.of(rows)));
                }
            }
        }
        return samples;
    }

    private static Sample named(String view) {
        return AFTER.stream()
                .filter(sample -> sample.view().equals(view))
                .findFirst()
                .orElseThrow();
    }

    private static Endpoint endpoint(String database) {
        URI url = URI.create(PostgresServer.shared().url(database));
        String[] login = url.getUserInfo().split(":", 2);
        return new Endpoint(url.getHost(), url.getPort(), database, login[0], login[1]);
    }
}
