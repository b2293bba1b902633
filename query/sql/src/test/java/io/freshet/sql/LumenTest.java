package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.core.codec.Codec;
import io.freshet.plan.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class LumenTest {
    private static final Path LUMEN = Path.of(System.getProperty("freshet.root"), "bench/lumen");
    private static Catalog catalog;

    @BeforeAll
    static void bindAll() throws IOException {
        catalog = new TestCatalog("carriers", "orders", "shipments")
                .define(Files.readString(LUMEN.resolve("schema.sql")))
                .define(Files.readString(LUMEN.resolve("views.sql")))
                .catalog();
    }

    @Test
    void everyViewBindsAndSurvivesEncoding() {
        Codec<Catalog.Snapshot> codec = Codec.of(Catalog.Snapshot.class);
        assertThat(catalog.views())
                .hasSize(600)
                .allMatch(view -> view.plan().types().equals(view.types()));
        assertThat(codec.decode(codec.encode(catalog.snapshot()))).isEqualTo(catalog.snapshot());
    }

    @Test
    void sourcesComeThroughViews() {
        assertThat(catalog.view("alerts_r01").orElseThrow().sources())
                .containsExactly("carriers", "orders", "shipments");
        assertThat(catalog.view("worst_carriers_r01").orElseThrow().sources()).containsExactly("carriers", "shipments");
    }

    @Test
    void everyRowNumberIsLimited() {
        assertThat(catalog.views().stream().flatMap(view -> view.plan().find(Plan.TopK.class).stream()))
                .isNotEmpty()
                .allMatch(top -> top.limit() <= 100);
    }
}
