package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Dependents;
import io.freshet.catalog.Property;
import io.freshet.catalog.QualifiedName;
import io.freshet.core.SqlException;
import io.freshet.migrate.EarlierSwaps;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Catalogs in which releases 0.4.0 and 0.4.1 have swapped views for identical ones. */
class EarlierSwapsTest {
    private static final String REPLACE = "CREATE OR REPLACE %s %s AS TABLE s.t EXCEPT TABLE s.t";

    private final AtomicLong ids = new AtomicLong(1000);
    private Catalog catalog = Catalog.empty(List.of("s"));

    @BeforeEach
    void defineTable() {
        define("CREATE TABLE s.t (id integer PRIMARY KEY, c text); CREATE ROLE alice; CREATE ROLE bob");
    }

    @ParameterizedTest
    @CsvSource({"live, true", "aside, true", "live, false", "aside, false"})
    void neitherViewIsReplacedWhileBothRemain(String name, boolean isConverted) {
        String kind = "MATERIALIZED VIEW";
        define("CREATE %1$s live AS TABLE s.t; CREATE %1$s above AS SELECT id FROM live".formatted(kind));
        swap(kind, "live", "TABLE s.t", "aside");
        if (isConverted) {
            convert();
        }

        assertRefused(REPLACE.formatted(kind, name));
        assertThat(bind(REPLACE.formatted(kind, "above"))).isNotEmpty();
        define("DROP MATERIALIZED VIEW aside");
        assertThat(bind(REPLACE.formatted(kind, "live"))).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"MATERIALIZED VIEW", "VIEW"})
    void laterSwapsAndDropsDoNotHideTheFirst(String kind) {
        define("CREATE %1$s live AS TABLE s.t; CREATE %1$s side AS SELECT c FROM s.t".formatted(kind));
        define("CREATE %s above AS SELECT id FROM live, side".formatted(kind));
        swap(kind, "live", "TABLE s.t", "aside");
        swap(kind, "live", "TABLE s.t", "middle");
        define("DROP " + kind + " middle CASCADE");
        swap(kind, "side", "SELECT c FROM s.t", "other");
        define("DROP " + kind + " other");
        convert();

        assertRefused("DROP %s live CASCADE".formatted(kind));
        assertRefused(REPLACE.formatted(kind, "live"));
        assertThat(bind("DROP " + kind + " live, aside CASCADE")).isNotEmpty();
        assertThat(bind("DROP " + kind + " side CASCADE")).isNotEmpty();
    }

    @Test
    void aDependentThatIsStatedAgainIsInNoDoubt() {
        define("CREATE VIEW live AS TABLE s.t; CREATE VIEW above AS TABLE live");
        swap("VIEW", "live", "TABLE s.t", "aside");
        convert();

        define("CREATE OR REPLACE VIEW above AS TABLE live");
        define(REPLACE.formatted("VIEW", "live"));
    }

    @Test
    void aThirdViewWithThatQueryCanBeDropped() {
        define("CREATE VIEW live AS TABLE s.t; CREATE VIEW above AS TABLE live");
        define("CREATE VIEW third AS TABLE s.t; CREATE VIEW beside AS TABLE third");
        swap("VIEW", "live", "TABLE s.t", "aside");
        convert();

        define("DROP VIEW third CASCADE");
        assertRefused("DROP VIEW live CASCADE");
    }

    @Test
    void twoSwapsOfLookalikesAreToldApart() {
        for (String name : List.of("one", "two")) {
            define("CREATE VIEW %s AS TABLE s.t; CREATE VIEW above_%1$s AS TABLE %1$s".formatted(name));
            swap("VIEW", name, "TABLE s.t", "old_" + name);
        }
        convert();

        define("DROP VIEW old_one; " + REPLACE.formatted("VIEW", "one"));
        assertRefused(REPLACE.formatted("VIEW", "two"));
    }

    @Test
    void aViewThatACascadeSparedIsLikeAnyOther() {
        define("CREATE VIEW live AS TABLE s.t; CREATE VIEW alike AS TABLE s.t");
        define("CREATE MATERIALIZED VIEW above AS TABLE live");
        catalog = catalog.apply(new CatalogChange.SetProperty(new Property.Spared(idOf("above"), 0)));

        assertThat(bind("CREATE MATERIALIZED VIEW IF NOT EXISTS above AS SELECT 1"))
                .isEmpty();
        convert();
        define("DROP VIEW live CASCADE");
    }

    @ParameterizedTest
    @CsvSource({
        "VIEW, VIEW",
        "VIEW, MATERIALIZED VIEW",
        "MATERIALIZED VIEW, VIEW",
        "MATERIALIZED VIEW, MATERIALIZED VIEW"
    })
    void eachDependentGoesByTheRightsOfTheViewThatItWasMadeOn(String kind, String dependent) {
        define("CREATE %s live AS TABLE s.t; GRANT SELECT ON live TO alice".formatted(kind));
        define("CREATE %s early AS TABLE live".formatted(dependent));
        swap(kind, "live", "TABLE s.t", "aside");
        define("CREATE %s late AS TABLE live".formatted(dependent));
        convert();
        List<String> all = List.of("early", "late");
        all.forEach(view -> define("ALTER TABLE " + view + " OWNER TO alice"));

        assertThat(all).filteredOn(this::mayAliceRead).containsExactly("early");
        define("GRANT SELECT ON live TO alice; ALTER TABLE live OWNER TO bob");
        assertThat(all).filteredOn(this::mayAliceRead).containsExactly("early");
        define("ALTER TABLE live OWNER TO freshet; ALTER TABLE aside OWNER TO bob");
        assertThat(all).filteredOn(this::mayAliceRead).containsExactly("late");
        define("ALTER TABLE aside OWNER TO freshet; REVOKE SELECT ON aside FROM alice");
        assertThat(all).filteredOn(this::mayAliceRead).containsExactly("late");
    }

    @ParameterizedTest
    @ValueSource(strings = {"MATERIALIZED VIEW", "VIEW"})
    void aDependentOfTwoSwapsLosesWhatIsRevokedFromTheFirstView(String kind) {
        define("CREATE %1$s live AS TABLE s.t; CREATE %1$s early AS TABLE live".formatted(kind));
        swap(kind, "live", "TABLE s.t", "oldest");
        swap(kind, "live", "TABLE s.t", "middle");
        convert();
        define("GRANT SELECT ON oldest, middle, live TO alice; ALTER TABLE early OWNER TO alice");
        assertThat(mayAliceRead("early")).isTrue();

        define("REVOKE SELECT ON oldest FROM alice");
        assertThat(mayAliceRead("early")).isFalse();
    }

    /** As 0.4.0 did it: the two trade places, and the dependents get a mark. */
    private void swap(String kind, String name, String query, String aside) {
        long old = idOf(name);
        define("CREATE %s twin AS %s; ALTER TABLE %s RENAME TO %s".formatted(kind, query, name, aside));
        long twin = idOf("twin");
        catalog = catalog.apply(new CatalogChange.Trade(old, twin, new QualifiedName(Catalog.PUBLIC, name)));
        for (long dependent : Dependents.of(old, catalog)) {
            catalog = catalog.apply(new CatalogChange.SetProperty(new Property.Spared(dependent, twin)));
        }
    }

    private void convert() {
        catalog = catalog.apply(EarlierSwaps.conversion(catalog));
        assertThat(EarlierSwaps.areDueIn(catalog)).isFalse();
    }

    private void assertRefused(String sql) {
        assertThatThrownBy(() -> bind(sql)).hasMessageContaining("was made on");
    }

    private boolean mayAliceRead(String view) {
        long alice = catalog.roles().find("alice").orElseThrow().id();
        try {
            var _ = Sql.bind(
                    Sql.parse("TABLE " + view).getFirst(), environment().as(alice), List.of());
        } catch (SqlException e) {
            assertThat(e).hasMessageContaining("permission denied");
            return false;
        }
        return catalog.rights().mayRead(alice, idOf(view));
    }

    private long idOf(String name) {
        return catalog.relationNamed(new QualifiedName(Catalog.PUBLIC, name)).orElseThrow();
    }

    private void define(String statements) {
        Stream.of(statements.split("; ")).forEach(sql -> catalog = catalog.apply(bind(sql)));
    }

    private List<CatalogChange> bind(String sql) {
        return ((Bound.Define) Sql.bind(Sql.parse(sql).getFirst(), environment(), List.of())
                        .statement())
                .changes();
    }

    private Environment environment() {
        return new Environment(catalog, SystemObjects.NONE, ids::incrementAndGet);
    }
}
