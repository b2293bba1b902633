package io.freshet.postgres.feed;

import static io.freshet.postgres.feed.PublishedTables.born;
import static io.freshet.postgres.feed.PublishedTables.labelled;
import static io.freshet.postgres.feed.PublishedTables.published;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleChange;
import io.freshet.catalog.access.Roles;
import io.freshet.core.Frontier;
import io.freshet.core.Hashing;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.sql.Sql;
import io.freshet.sql.bind.OutdatedViews;
import io.freshet.sql.bind.Replanner;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of views and grants at the first snapshot after a catalog is restored, or an earlier release's is opened. */
class EarlierIdentitiesTest {
    private static final SourceDef SOURCE = PostgresSourceOptions.define(1, "s", List.of(), "p");
    private static final long EVERYONE = Roles.PUBLIC.id();

    /** As a ledger keeps them. */
    private final Set<Long> lost = new HashSet<>();

    private Catalog catalog = Catalog.empty(List.of()).apply(new CatalogChange.CreateSource(SOURCE));

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tablesWithOneIdentityKeepTheirViewsAndShareNoGrant(boolean hasLedger) {
        Layout.Table old = published(10, "public", "t_old", "k");
        Layout.Table fresh = published(11, "public", "t", "k");
        TableMapping ledger = earlier(as(old, "t_old", 10, 1), as(fresh, "t", 10, 1));
        run("CREATE MATERIALIZED VIEW of_old AS TABLE s.t_old");
        run("CREATE MATERIALIZED VIEW of_new AS TABLE s.t");
        catalog = catalog.apply(new CatalogChange.ChangeRole(
                new RoleChange.SetPrivileges(EVERYONE, List.of(identityOf(10)), List.of(Privilege.SELECT), true)));
        assertThat(granted()).isEmpty();
        run("GRANT SELECT ON s.t_old TO PUBLIC");

        if (hasLedger) {
            upgrade(ledger, published(10, "public", "t", "k"), published(11, "public", "t_old", "k"));
        } else {
            restore(old, fresh);
        }

        assertThat(readBy("of_old")).isEqualTo(hasLedger ? "t" : "t_old");
        assertThat(readBy("of_new")).isEqualTo(hasLedger ? "t_old" : "t");
        assertThat(granted()).containsExactly(readBy("of_old"));
    }

    @Test
    void aTableThatComesLaterDoesNotGetAnIdentityThatAnotherHasBorrowed() {
        Layout.Table fresh = published(11, "public", "t", "k");
        TableMapping ledger = earlier(as(fresh, "t", 10, 1));
        run("GRANT SELECT ON s.t TO PUBLIC");

        upgrade(ledger, fresh, published(10, "public", "t_old", "k"));

        assertThat(granted()).containsExactly("t");
    }

    @Test
    void columnsWithOneIdentityKeepTheirViews() {
        Layout.Table table = published(10, "public", "t", "x_old", "x");
        TableMapping ledger = earlier(as(table, "t", 10, 1, 1));
        run("CREATE MATERIALIZED VIEW v AS SELECT x FROM s.t");

        upgrade(ledger, table);

        assertThat(catalog.view("v").orElseThrow().plan())
                .isEqualTo(((CatalogChange.CreateView) changesOf("CREATE MATERIALIZED VIEW w AS SELECT x FROM s.t")
                                .getFirst())
                        .view()
                        .plan());
    }

    /** The backup's tables had the oids 10 and 30. */
    @ParameterizedTest
    @CsvSource({
        "10, acme, 30, orders",
        "20, cord, 30, fails",
        "60, cord, 30, fails",
        "60, public, 30, fails",
        "60, cord, 70, fails",
        "60, public, 70, fails",
    })
    void aNameOfAnUnknownSchemaPassesOnlyToATableThatIsRecognized(long oid, String schema, long ofOther, String read) {
        earlier(
                as(published(10, "acme", "orders", "k"), "orders", 10, 1),
                as(published(30, "public", "other", "k"), "other", 30, 1));
        run("CREATE MATERIALIZED VIEW v AS TABLE s.orders");
        run("GRANT SELECT ON s.orders TO PUBLIC");

        restore(published(oid, schema, "orders", "k"), published(ofOther, "public", "other", "k"));

        assertThat(readBy("v")).isEqualTo(read);
        assertThat(granted()).hasSize(read.equals("fails") ? 0 : 1);

        reattach();
        assertThat(readBy("v")).isEqualTo("orders");
        assertThat(granted()).containsExactly("orders");

        run("REVOKE SELECT ON s.orders FROM PUBLIC");
        reattach();
        assertThat(granted()).isEmpty();
    }

    @Test
    void aTableOfTheFirstReleaseIsRecognized() {
        long idOfOid10 = 6_125_363_024_377_860_827L;
        catalog = catalog.apply(new CatalogChange.CreateTable(
                new TableDef(idOfOid10, "s", "orders", List.of(ColumnDef.of("k", SqlType.INT4)), List.of(0))));
        run("CREATE MATERIALIZED VIEW v AS TABLE s.orders");

        restore(published(10, "acme", "orders", "k"));

        assertThat(readBy("v")).isEqualTo("orders");
    }

    @Test
    void theFirstReleasesBackupKnowsOnlyTheColumnsOfKeys() {
        long idOfOid10 = 6_125_363_024_377_860_827L;
        List<ColumnDef> columns = List.of(ColumnDef.of("k", SqlType.INT4), ColumnDef.of("x", SqlType.INT4));
        catalog = catalog.apply(
                new CatalogChange.CreateTable(new TableDef(idOfOid10, "s", "orders", columns, List.of(0))));
        run("CREATE MATERIALIZED VIEW v AS SELECT x FROM s.orders");
        run("CREATE MATERIALIZED VIEW of_keys AS SELECT k FROM s.orders");
        run("GRANT SELECT ON s.orders TO PUBLIC");

        restore(published(10, "acme", "orders", "k", "x"));
        assertThat(readBy("v")).isEqualTo("fails");
        assertThat(readBy("of_keys")).isEqualTo("orders");
        assertThat(granted()).containsExactly("orders");

        reattach();
        restore(published(10, "acme", "orders", "k", "x"));
        assertThat(readBy("v")).isEqualTo("orders");
    }

    @Test
    void aNameThatNoViewUsesPassesWithoutItsGrants() {
        earlier(as(published(10, "acme", "orders", "k"), "orders", 10, 1));
        run("GRANT SELECT ON s.orders TO PUBLIC");

        restore(published(60, "cord", "orders", "k"));

        assertThat(catalog.table("s", "orders")).isPresent();
        assertThat(granted()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"acme, orders", "cord, fails", "public, fails"})
    void aBackupKnowsTheSchemaOfATableThatWasAlreadyGone(String schema, String read) {
        restore(published(10, "acme", "orders", "k"));
        run("CREATE MATERIALIZED VIEW v AS TABLE s.orders");
        restore();

        restore(published(60, schema, "orders", "k"));

        assertThat(readBy("v")).isEqualTo(read);
    }

    @Test
    void aRestoredCatalogKnowsItsTablesInTheirOwnDatabase() {
        restore(born(10, "a", "one", 1), born(11, "b", "one", 2));
        run("CREATE MATERIALIZED VIEW v AS TABLE s.a");
        run("GRANT SELECT ON s.a, s.b TO PUBLIC");

        restore(born(10, "archived", "one", 1), born(12, "a", "one", 3), born(13, "b", "one", 4));
        assertThat(readBy("v")).isEqualTo("archived");
        assertThat(granted()).containsExactly("archived");

        // It has been loaded from a dump.
        restore(born(12, "archived", "two", 3), born(10, "a", "two", 1));
        assertThat(readBy("v")).isEqualTo("fails");
        assertThat(granted()).isEmpty();

        reattach();
        assertThat(readBy("v")).isEqualTo("archived");
        assertThat(granted()).containsExactly("archived");
    }

    /** The backup had {@code t (k, x)} and {@code u (j)}. */
    @ParameterizedTest
    @CsvSource({
        "t k x; u j, t, t",
        "t k x y; u j i, t, t",
        "t k old x; u j, t, fails",
        "t k x; u j; old k x, fails, fails",
        "t j; u k x, fails, fails",
        "t k x; u k x, fails, fails"
    })
    void inAnotherDatabaseGrantsLapseAndViewsGoOnlyByNamesThatAreBeyondDoubt(String tables, String ofKeys, String ofX) {
        restore(in("one", 10, "t k x; u j"));
        run("CREATE MATERIALIZED VIEW of_keys AS SELECT k FROM s.t");
        run("CREATE MATERIALIZED VIEW of_x AS SELECT x FROM s.t");
        run("GRANT SELECT ON s.t TO PUBLIC");

        restore(in("two", 10, tables));
        assertThat(Stream.of("of_keys", "of_x").map(this::readBy)).containsExactly(ofKeys, ofX);
        assertThat(granted()).isEmpty();

        reattach();
        assertThat(granted()).containsExactly("t");
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 0"})
    void reattachingBringsBackGrantsFromBeforeSeveralMovesUnlessTheyWereRevoked(boolean revoked, int grants) {
        restore(in("one", 10, "t k"));
        run("GRANT SELECT ON s.t TO PUBLIC");
        restore(in("two", 10, "t k"));
        if (revoked) {
            run("REVOKE SELECT ON s.t FROM PUBLIC");
        }
        restore(in("three", 10, "t k"));
        restore(in("four", 10, "t k"));
        restore(in("four", 10, "t k x"));

        reattach();
        assertThat(granted()).hasSize(grants);
    }

    @ParameterizedTest
    @CsvSource({"one, 10, old k; t k, old, old", "two, 10, t k; u k, fails,", "two, 10, t k, t,", "two, 20, t k, t,"})
    void aResyncKeepsGrantsOnlyWithTablesThatItRecognizes(
            String database, long firstOid, String tables, String read, @Nullable String granted) {
        restore(in("one", 10, "t k"));
        run("CREATE MATERIALIZED VIEW v AS TABLE s.t");
        run("GRANT SELECT ON s.t TO PUBLIC");

        Layout layout = layoutOf(in(database, firstOid, tables));
        follow(
                Schema.byCatalog(
                        SOURCE, catalog.tablesOf("s"), TableNames.of(catalog, SOURCE, layout), layout, Past.KEPT),
                layout);

        assertThat(readBy("v")).isEqualTo(read);
        assertThat(granted()).isEqualTo(Stream.ofNullable(granted).toList());
    }

    @Test
    void aViewThatWaitsForItsTablesCopyHoldsUpNoOther() {
        restore(in("one", 10, "t k; u k; calm k"));
        run("CREATE MATERIALIZED VIEW of_calm AS TABLE s.calm");
        run("CREATE MATERIALIZED VIEW below AS TABLE s.calm");
        run("CREATE MATERIALIZED VIEW of_t AS TABLE s.t");
        run("CREATE MATERIALIZED VIEW of_u AS TABLE s.u");
        run("CREATE MATERIALIZED VIEW above AS TABLE of_u UNION ALL TABLE below");
        for (String name : List.of("of_calm", "below")) {
            run("CREATE OR REPLACE MATERIALIZED VIEW " + name + " AS SELECT k FROM s.calm WHERE k > 0");
        }
        for (String name : List.of("t", "u")) {
            List<TableDef> tables = catalog.tablesOf("s").stream()
                    .map(table -> table.name().equals(name)
                            ? table.with(table.upstream().setAside(1))
                            : table)
                    .toList();
            catalog = catalog.apply(Replanner.follow(catalog, SOURCE, catalog.version(), tables, lost, Schema::newId));
        }

        assertThat(catalog.replacements().frozen()).hasSize(3);
        assertThat(catalog.replacements().switches())
                .extracting(drafts ->
                        drafts.stream().map(ViewDef::name).sorted().toList().toString())
                .containsExactlyInAnyOrder("[of_t]", "[above, of_u]", "[of_calm]");
    }

    /** @param tables each one's name and columns, with semicolons between them */
    private static Layout.Table[] in(String database, long firstOid, String tables) {
        List<Layout.Table> all = new ArrayList<>();
        for (String table : tables.split("; ", -1)) {
            String[] words = table.split(" ", -1);
            long oid = firstOid + all.size();
            all.add(published(
                    new Layout.Birth(database, oid),
                    oid,
                    "public",
                    words[0],
                    Arrays.copyOfRange(words, 1, words.length)));
        }
        return all.toArray(Layout.Table[]::new);
    }

    @Test
    void aTableWithTheOidOfOneThatARestoreErasedIsAnother() {
        restore(born(10, "a", "one", 1));
        run("CREATE MATERIALIZED VIEW v AS TABLE s.a");
        run("GRANT SELECT ON s.a TO PUBLIC");

        restore(born(10, "secrets", "one", 2), born(11, "a", "one", 3));
        assertThat(readBy("v")).isEqualTo("a");
        assertThat(granted()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"KEPT, 0, t", "ERASED, -1, fails"})
    void aColumnIsKnownByItsNumberUnlessItsDatabaseHasBeenTakenBack(Past past, int place, String read) {
        Layout.Birth birth = new Layout.Birth("one", 1);
        restore(published(birth, 10, "public", "t", "discount"));
        long identity = catalog.table("s", "t").orElseThrow().columnId(0);
        run("CREATE MATERIALIZED VIEW v AS SELECT discount FROM s.t");

        restore(past, published(birth, 10, "public", "t", "tax", "discount"));
        TableDef table = catalog.table("s", "t").orElseThrow();
        assertThat(List.of(table.columnId(0), table.columnId(1)).indexOf(identity))
                .isEqualTo(place);
        assertThat(readBy("v")).isEqualTo(read);
    }

    @ParameterizedTest
    @CsvSource({"tax, discount", "tax, other"})
    void aColumnThatMayBeAnotherFailsItsViewsUntilTheyAreReplaced(String second, String third) {
        Layout.Birth birth = new Layout.Birth("one", 1);
        restore(published(birth, 10, "public", "t", "k", "discount"));
        run("CREATE MATERIALIZED VIEW v AS SELECT discount FROM s.t");
        run("CREATE MATERIALIZED VIEW of_keys AS SELECT k FROM s.t");
        run("GRANT SELECT ON s.t TO PUBLIC");

        restore(Past.UNKNOWN, published(birth, 10, "public", "t", "k", second, third));
        assertThat(readBy("v")).isEqualTo("fails");
        assertThat(readBy("of_keys")).isEqualTo("t");
        assertThat(granted()).containsExactly("t");

        run("CREATE MATERIALIZED VIEW later AS TABLE s.t");
        restore(published(birth, 10, "public", "t", "k", second, third));
        assertThat(readBy("v")).isEqualTo("fails");
        assertThat(readBy("later")).isEqualTo("t");
    }

    @ParameterizedTest
    @CsvSource({"refunded, disputed, t", "disputed, refunded, fails"})
    void soDoesALabelThatMayBeAnother(String second, String third, String read) {
        restore(labelled("paid", "refunded"));
        run("CREATE MATERIALIZED VIEW v AS SELECT 1 AS one FROM s.t WHERE status = 'refunded'");
        run("CREATE MATERIALIZED VIEW casts AS SELECT 'refunded'::status AS said FROM s.t");
        run("CREATE MATERIALIZED VIEW whole AS TABLE s.t");
        run("CREATE MATERIALIZED VIEW above AS SELECT 1 AS one FROM whole WHERE status = 'refunded'");

        restore(Past.UNKNOWN, labelled("paid", second, third));
        assertThat(Stream.of("v", "casts", "whole").map(this::readBy)).containsOnly(read);
        run("CREATE OR REPLACE MATERIALIZED VIEW whole AS TABLE s.t");
        assertThat(catalog.view("above").orElseThrow().failure() != null).isEqualTo(read.equals("fails"));
    }

    @Test
    void reattachingMendsViewsOfLabelsAndPlainViewsForGood() {
        restore(labelled("paid", "refunded"));
        run("CREATE MATERIALIZED VIEW v AS SELECT 1 AS one FROM s.t WHERE status = 'refunded'");
        run("CREATE MATERIALIZED VIEW whole AS TABLE s.t");
        run("CREATE MATERIALIZED VIEW above AS SELECT 1 AS one FROM whole WHERE status = 'refunded'");
        run("CREATE VIEW plain AS SELECT 1 AS one FROM s.t WHERE status = 'refunded'");
        restore(Past.UNKNOWN, labelled("paid", "disputed", "refunded"));
        assertThat(catalog.views()).allMatch(view -> view.failure() != null);

        reattach();
        restore(labelled("paid", "disputed", "refunded", "lost"));
        assertThat(catalog.views()).allMatch(view -> view.failure() == null);
        run("CREATE MATERIALIZED VIEW of_plain AS TABLE plain");
    }

    @Test
    void inAnotherDatabaseAViewGoesByTheLastNamesOfItsTableAndColumn() {
        restore(in("one", 10, "t k x"));
        run("CREATE MATERIALIZED VIEW v AS SELECT x FROM s.t");
        restore(in("one", 10, "old k y x; t x"));

        restore(in("two", 20, "old k y x; t x"));
        assertThat(ColumnUse.ofScans(catalog.view("v").orElseThrow().plan()).values())
                .singleElement()
                .hasToString("{1}");
        assertThat(readBy("v")).isEqualTo("old");
    }

    @Test
    void aViewNotesTheNewNameOfALabelThatItOnlyCasts() {
        restore(labelled("paid", "refunded"));
        run("CREATE MATERIALIZED VIEW v AS SELECT 'refunded'::s.status > 'paid'::s.status AS later");
        long id = catalog.view("v").orElseThrow().id();

        restore(labelled("paid", "returned", "refunded"));
        assertThat(OutdatedViews.in(catalog, 0)).isNotEmpty();
        catalog = catalog.apply(Replanner.renew(catalog, List.copyOf(catalog.views()), _ -> {}, Schema::newId).stream()
                .<CatalogChange>map(CatalogChange.RenewView::new)
                .toList());
        assertThat(OutdatedViews.in(catalog, 0)).isEmpty();
        assertThat(catalog.view("v").orElseThrow().id()).isEqualTo(id);
    }

    @Test
    void anEarlierBackupsTablesThatMayHaveChangedNamesLoseTheirViewsAndGrants() {
        earlier(
                as(published(10, "public", "a", "k"), "a", 10, 1),
                as(published(11, "public", "b", "k"), "b", 11, 1),
                as(published(12, "public", "c", "k"), "c", 12, 1));
        Stream.of("a", "b", "c").forEach(name -> run("CREATE MATERIALIZED VIEW of_" + name + " AS TABLE s." + name));
        run("GRANT SELECT ON s.a, s.b, s.c TO PUBLIC");

        restore(
                published(10, "public", "b", "k"),
                published(11, "public", "a", "k"),
                published(12, "public", "c", "k"));

        assertThat(Stream.of("of_a", "of_b", "of_c").map(this::readBy)).containsExactly("fails", "fails", "c");
        assertThat(granted()).containsExactly("c");
        assertThat(catalog.tables()).extracting(TableDef::name).containsExactlyInAnyOrder("a", "b", "c");
    }

    @Test
    void anEarlierBackupsColumnThatMayHaveChangedNamesLosesItsViews() {
        earlier(as(
                published(10, "public", "t", "k", "x"),
                "t",
                10,
                Hashing.combine(identityOf(10), 1),
                Hashing.combine(identityOf(10), 2)));
        run("CREATE MATERIALIZED VIEW v AS SELECT x FROM s.t");
        run("CREATE MATERIALIZED VIEW of_keys AS SELECT k FROM s.t");

        restore(published(10, "public", "t", "k", "x_old", "x"));

        assertThat(readBy("v")).isEqualTo("fails");
        assertThat(readBy("of_keys")).isEqualTo("t");
    }

    /** The table had the oid 10, which it keeps if it has only been out of the publication. */
    @ParameterizedTest
    @CsvSource({"60, public, fails", "60, app, fails", "10, app, orders"})
    void aTableThatWasAwayAtTheUpgradeGetsItsName(long oid, String schema, String read) {
        earlier(as(published(10, schema, "orders", "k"), "orders", 10, 1));
        run("CREATE MATERIALIZED VIEW v AS TABLE s.orders");
        restore();

        upgrade(earlier(), published(oid, schema, "orders", "k"));

        assertThat(catalog.table("s", "orders")).isPresent();
        assertThat(readBy("v")).isEqualTo(read);

        reattach();
        assertThat(readBy("v")).isEqualTo("orders");
    }

    /** As release 0.2.0 defined it, with the identity that it gave to an oid. */
    private static Followed as(Layout.Table table, String name, long oid, long... columnIds) {
        List<ColumnDef> columns = table.columns().stream()
                .map(column -> ColumnDef.of(column.name(), column.type()))
                .toList();
        List<Long> ids = Arrays.stream(columnIds).boxed().toList();
        return new Followed(
                table,
                new TableDef(Schema.newId(), "s", name, columns, List.of())
                        .with(new Upstream(
                                identityOf(oid),
                                ids,
                                0,
                                0,
                                false,
                                Upstream.Heirs.NONE,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null)),
                null);
    }

    private static long identityOf(long oid) {
        return Schema.identityOf(SOURCE, 0, oid);
    }

    private TableMapping earlier(Followed... tables) {
        TableMapping ledger = new TableMapping(1, "", List.of(tables), null, null, null, null, null, null);
        catalog = catalog.apply(new CatalogChange.FollowTables(1, catalog.version(), ledger.definitions(), List.of()));
        return ledger;
    }

    private void upgrade(TableMapping ledger, Layout.Table... tables) {
        follow(Schema.byIdentity(SOURCE, ledger, TableNames.of(ledger, catalog, "s")), layoutOf(tables));
    }

    private void restore(Layout.Table... tables) {
        restore(Past.KEPT, tables);
    }

    private void restore(Past past, Layout.Table... tables) {
        Layout layout = layoutOf(tables);
        TableNames naming = TableNames.of(catalog, SOURCE, layout);
        follow(
                Schema.byCatalog(SOURCE, catalog.tablesOf("s"), naming, layout, past)
                        .restored(catalog.tablesOf("s")),
                layout);
    }

    private static Layout layoutOf(Layout.Table... tables) {
        return new Layout("", List.of(tables));
    }

    private void follow(Schema schema, Layout layout) {
        List<Followed> followed = schema.follow(layout, 0, _ -> Optional.empty());
        List<TableDef> tables = followed.stream()
                .map(table ->
                        table.table().with(table.upstream().copied(0).witnessed(new Upstream.Witness(1, 1, null))))
                .toList();
        lost.addAll(schema.lostAmong(followed));
        catalog = catalog.apply(Replanner.follow(catalog, SOURCE, catalog.version(), tables, lost, Schema::newId));
        switchViews();
    }

    private void reattach() {
        run("ALTER SOURCE s REATTACH");
        catalog = catalog.apply(new CatalogChange.CloseSwitches(catalog.replacements().switches().stream()
                .map(drafts -> drafts.stream().map(ViewDef::id).toList())
                .toList()));
        switchViews();
    }

    private void switchViews() {
        catalog = catalog.apply(new CatalogChange.SwitchViews(
                catalog.version(),
                catalog.replacements().drafts().stream().collect(Collectors.toMap(ViewDef::id, _ -> Frontier.EMPTY))));
    }

    private String readBy(String view) {
        return catalog.view(view).orElseThrow().plan().find(Plan.TableScan.class).stream()
                .map(scan -> scan.table().name())
                .findFirst()
                .orElse("fails");
    }

    private List<String> granted() {
        return catalog.tables().stream()
                .filter(table -> catalog.roles().allows(EVERYONE, Privilege.SELECT, catalog.relationOf(table.id())))
                .map(TableDef::name)
                .toList();
    }

    private void run(String statement) {
        catalog = catalog.apply(changesOf(statement));
    }

    private List<CatalogChange> changesOf(String statement) {
        Environment environment = new Environment(catalog, SystemObjects.NONE, Schema::newId);
        return ((Bound.Define) Sql.bind(Sql.parse(statement).getFirst(), environment, List.of())
                        .statement())
                .changes();
    }
}
