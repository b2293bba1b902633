package io.freshet.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.Revocation;
import io.freshet.catalog.access.RoleChange;
import io.freshet.catalog.access.Roles;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A REVOKE that was made at tick 100, while its source was behind. */
class RevocationsTest {
    private static final long EVERYONE = Roles.PUBLIC.id();
    private static final List<Privilege> SELECT = List.of(Privilege.SELECT);

    private Catalog catalog = Catalog.empty(List.of())
            .apply(new CatalogChange.CreateSource(new SourceDef(1, "shop", "postgres", List.of())));

    @BeforeEach
    void revoke() {
        follow("prices", "staging", "other");
        change(new RoleChange.SetPrivileges(EVERYONE, List.of(0L, 1L, 2L), SELECT, true));
        change(new RoleChange.RevokeByName(EVERYONE, new Revocation("shop", "prices", SELECT, 100)));
    }

    @Test
    void itAppliesToEachTableThatGetsTheName() {
        assertThat(granted()).containsExactly("staging", "other");
        change(new RoleChange.SettleRevocations("shop", 99));
        change(new RoleChange.SettleRevocations("another", 100));
        follow("staging", "prices", "other");
        assertThat(granted()).containsExactly("other");
    }

    @Test
    void itEndsOnceTheSourceHasCaughtUp() {
        change(new RoleChange.SettleRevocations("shop", 100));
        follow("staging", "prices", "other");
        assertThat(granted()).containsExactly("prices", "other");
    }

    @Test
    void aLaterGrantStands() {
        change(new RoleChange.SetPrivileges(EVERYONE, List.of(0L), SELECT, true));
        follow("prices", "staging", "renamed");
        assertThat(granted()).containsExactly("prices", "staging", "renamed");
    }

    @Test
    void itIsKeptOnceAndForNoLongerThanItsSource() {
        change(new RoleChange.RevokeByName(EVERYONE, new Revocation("shop", "prices", SELECT, 200)));
        assertThat(unsettled(catalog.roles())).containsExactly(200L);
        assertThat(unsettled(catalog.apply(new CatalogChange.DropSource(1)).roles()))
                .isEmpty();
    }

    @Test
    void aNewHistoryKeepsItUntilItsFirstMoment() {
        assertThat(unsettled(Roles.INITIAL.apply(catalog.roles().recreation(), _ -> true)))
                .containsExactly(0L);
    }

    private static List<Long> unsettled(Roles roles) {
        return roles.find(EVERYONE).orElseThrow().unsettled().stream()
                .map(Revocation::tickMicros)
                .toList();
    }

    /** Each table's id is its place. */
    private void follow(String... names) {
        List<TableDef> tables = IntStream.range(0, names.length)
                .mapToObj(
                        id -> new TableDef(id, "shop", names[id], List.of(ColumnDef.of("k", SqlType.INT4)), List.of(0)))
                .toList();
        catalog = catalog.apply(new CatalogChange.FollowTables(1, catalog.version(), tables, List.of()));
    }

    private void change(RoleChange change) {
        catalog = catalog.apply(new CatalogChange.ChangeRole(change));
    }

    private List<String> granted() {
        return catalog.tables().stream()
                .filter(table -> catalog.roles().allows(EVERYONE, Privilege.SELECT, table.relation()))
                .map(TableDef::name)
                .toList();
    }
}
