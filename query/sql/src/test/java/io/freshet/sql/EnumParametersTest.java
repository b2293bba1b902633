package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SourceDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.sql.bind.EnumParameters;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a parameter means that is declared by an OID which two sources' enums have. */
class EnumParametersTest {
    private static final SqlType OF_A = state(1, "new", "sent");
    private static final SqlType OF_B = state(3, "sent", "new");

    private Catalog catalog = Catalog.empty(List.of());

    @Test
    void itIsRefusedIfTheyDifferAndItMeetsNoColumn() {
        follow(1, "a", OF_A);
        assertThat(parameterOf("SELECT enum_range($1)")).isEqualTo(OF_A);
        follow(2, "b", OF_B);

        assertThatThrownBy(() -> parameterOf("SELECT enum_range($1)"))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
        assertThat(parameterOf("SELECT FROM a.t WHERE state > $1")).isEqualTo(OF_A);
        assertThat(parameterOf("SELECT FROM b.t WHERE state > $1")).isEqualTo(OF_B);
    }

    @Test
    void eitherWillDoIfTheyAreAlike() {
        follow(1, "a", OF_A);
        follow(2, "b", state(3, "new", "sent"));
        assertThat(parameterOf("SELECT enum_range($1)")).isEqualTo(OF_A);

        catalog = catalog.apply(new CatalogChange.DropSource(1));
        assertThat(parameterOf("SELECT FROM b.t WHERE state = $1")).isEqualTo(OF_A);
    }

    private SqlType parameterOf(String query) {
        Environment environment = new Environment(catalog, SystemObjects.NONE, () -> 0);
        return Sql.bind(Sql.parse(query).getFirst(), environment, List.of(EnumParameters.byName(OF_A)))
                .parameterTypes()
                .getFirst();
    }

    private void follow(long id, String source, SqlType type) {
        TableDef table = new TableDef(10 + id, source, "t", List.of(ColumnDef.of("state", type)), List.of());
        catalog = catalog.apply(List.of(
                new CatalogChange.CreateSource(new SourceDef(id, source, "postgres", List.of())),
                new CatalogChange.FollowTables(id, 1, List.of(table), List.of())));
    }

    private static SqlType state(long firstId, String first, String second) {
        return SqlType.of(TypeKind.ENUM)
                .withDetail(new TypeDetail.Enumeration(
                        "public", "state", List.of(first, second), List.of(firstId, firstId + 1)));
    }
}
