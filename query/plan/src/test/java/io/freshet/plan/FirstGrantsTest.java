package io.freshet.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.expr.SqlType;
import io.freshet.plan.access.Privilege;
import io.freshet.plan.access.RoleChange;
import io.freshet.plan.access.Roles;
import java.util.List;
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
                    new CatalogChange.CreateSource(new PostgresSourceDef(SOURCE, "shop", List.of(), "p", 0, 0)),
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
    void nothingIsKeptOfATableThatHadItsDefaults() {
        follow(SALARIES);

        assertThat(catalog.properties(Property.Departed.class)).isEmpty();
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
                        new Upstream.Original(database, oid, 0, List.of(1), 0, 0, null),
                        null,
                        null));
    }

    private void follow(TableDef... tables) {
        catalog = catalog.apply(new CatalogChange.FollowTables(SOURCE, catalog.version(), List.of(tables), List.of()));
    }

    private List<String> granted() {
        return catalog.tables().stream()
                .filter(table -> catalog.roles().allows(EVERYONE, Privilege.SELECT, table.relation()))
                .map(TableDef::name)
                .toList();
    }
}
