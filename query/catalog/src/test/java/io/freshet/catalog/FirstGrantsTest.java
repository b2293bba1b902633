package io.freshet.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleChange;
import io.freshet.catalog.access.Roles;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Default privileges open a source's new tables, and salaries has been revoked. */
class FirstGrantsTest {
    private static final long EVERYONE = Roles.PUBLIC.id();
    private static final long SOURCE = 100;
    private static final TableDef PRICES = table("prices", 11, "first", 1);
    private static final TableDef SALARIES = table("salaries", 12, "first", 2);

    private Catalog catalog = Catalog.empty(List.of())
            .apply(List.of(
                    new CatalogChange.CreateSource(new SourceDef(SOURCE, "shop", "postgres", List.of())),
                    new CatalogChange.SetProperty(
                            new Property.DefaultGrant(Roles.FIRST_USER.id(), SOURCE, EVERYONE, Privilege.SELECT))));

    @BeforeEach
    void revoke() {
        follow(PRICES, SALARIES);
        catalog = catalog.apply(new CatalogChange.ChangeRole(new RoleChange.SetPrivileges(
                EVERYONE, List.of(SALARIES.relation()), List.of(Privilege.SELECT), false)));
    }

    @Test
    void aTableThatComesBackIsNotNew() {
        follow();
        follow(PRICES, SALARIES, table("fresh", 13, "first", 3));

        assertThat(granted()).containsExactly("prices", "fresh");
    }

    @Test
    void notEvenUnderAnotherIdentity() {
        follow(PRICES);
        follow(PRICES, table("wages", 13, "first", 2));

        assertThat(granted()).containsExactly("prices");
    }

    @Test
    void anyFirstTableOfAnotherDatabaseMayBeIt() {
        TableDef renamed = table("wages", 21, "second", 7);
        follow(renamed);
        follow(renamed, table("fresh", 22, "second", 8));

        assertThat(granted()).containsExactly("fresh");
    }

    @Test
    void itMayComeToAnotherDatabaseLater() {
        follow(PRICES);
        TableDef prices = table("prices", 21, "second", 7);
        follow(prices);
        follow(prices, table("salaries", 22, "second", 8), table("fresh", 23, "second", 9));

        assertThat(granted()).containsExactly("fresh");
    }

    @Test
    void evenUnderAnotherNameButNotAsATableThatWasMadeThereSince() {
        follow(PRICES);
        TableDef prices = besideOldOnes(table("prices", 21, "second", 7), 8);
        follow(prices);
        follow(
                prices,
                besideOldOnes(table("pay", 22, "second", 8), 8),
                besideOldOnes(table("fresh", 23, "second", 9), 8));

        assertThat(granted()).containsExactly("fresh");
    }

    @Test
    void aRuleThatIsMadeWhileATableIsAwayPassesItOver() {
        follow(SALARIES);
        allowInserts();
        follow(PRICES, SALARIES, table("fresh", 13, "first", 3));

        assertThat(granted(Privilege.SELECT)).containsExactly("prices", "fresh");
        assertThat(granted(Privilege.INSERT)).containsExactly("fresh");
    }

    @Test
    void scratchTablesTakeBoundedRoomAndHideNoDeparture() {
        int last = 2 * FirstGrants.MAX_DEPARTURES;
        for (int first = 100; first < last; first += 100) {
            follow(IntStream.range(first, first + 100)
                    .mapToObj(n -> table("scratch" + n, 1000 + n, "first", n))
                    .toArray(TableDef[]::new));
        }
        follow();
        assertThat(catalog.properties(Property.Departed.class)).hasSize(FirstGrants.MAX_DEPARTURES);
        allowInserts();
        follow(PRICES, SALARIES, table("fresh", 13, "first", last));

        assertThat(granted(Privilege.SELECT)).contains("fresh").doesNotContain("salaries");
        assertThat(granted(Privilege.INSERT)).containsExactly("fresh");
    }

    @Test
    void aFollowedTableThatHidesABuiltInOneWaitsForTheGateways() {
        catalog = Catalog.empty(List.of("a"))
                .apply(List.of(
                        new CatalogChange.CreateSource(catalog.followed("shop").orElseThrow()),
                        new CatalogChange.CreateTable(new TableDef(7, "a", "prices", PRICES.columns(), List.of(0)))));
        follow(PRICES, SALARIES);

        List<String> path = List.of("shop", "a");
        assertThat(NameSearch.of(List.of("prices"), path).contestedIn(catalog)).contains("prices");
        assertThat(NameSearch.of(List.of("salaries"), path).contestedIn(catalog))
                .isEmpty();
    }

    private void allowInserts() {
        catalog = catalog.apply(new CatalogChange.SetProperty(
                new Property.DefaultGrant(Roles.FIRST_USER.id(), SOURCE, EVERYONE, Privilege.INSERT)));
    }

    private static TableDef table(String name, long id, String database, long oid) {
        return new TableDef(id, "shop", name, List.of(ColumnDef.of("k", SqlType.INT4)), List.of(0))
                .with(new Upstream(
                        id,
                        List.of(1L),
                        0,
                        0,
                        false,
                        Upstream.Heirs.NONE,
                        null,
                        null,
                        true,
                        null,
                        null,
                        new Upstream.Original(database, oid, 0, List.of(1), 0, 0, null, null),
                        null,
                        null));
    }

    private static TableDef besideOldOnes(TableDef table, long lastOldOid) {
        Upstream.Original original = Objects.requireNonNull(table.original());
        return table.with(Objects.requireNonNull(table.upstream())
                .describing(table.name(), null, original.with(null, lastOldOid)));
    }

    private void follow(TableDef... tables) {
        catalog = catalog.apply(new CatalogChange.FollowTables(SOURCE, catalog.version(), List.of(tables), List.of()));
    }

    private List<String> granted() {
        return granted(Privilege.SELECT);
    }

    private List<String> granted(Privilege privilege) {
        return catalog.tables().stream()
                .filter(table -> catalog.roles().allows(EVERYONE, privilege, table.relation()))
                .map(TableDef::name)
                .toList();
    }
}
