package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.SourceDef;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.plan.TableDef;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.PostgresSourceOptions;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Two servers may give the same OID to different labels. */
class LabelIdsTest {
    @Test
    void anEnumIsAVersionOnlyOfItsOwnSourcesSinceItsLastResync() {
        SourceDef shop = PostgresSourceOptions.define(1, "shop", List.of(), "p");

        assertThat(stateIn(shop).isVersionOf(stateIn(shop))).isTrue();
        assertThat(stateIn(shop).isVersionOf(stateIn(shop.resynced()))).isFalse();
        assertThat(stateIn(shop).isVersionOf(stateIn(PostgresSourceOptions.define(2, "other", List.of(), "p"))))
                .isFalse();
    }

    private static TypeDetail.Enumeration stateIn(SourceDef source) {
        SqlType state = SqlType.of(TypeKind.ENUM)
                .withDetail(new TypeDetail.Enumeration("public", "state", List.of("new"), List.of(16_386L)));
        Layout.Column column = new Layout.Column("state", 1, state, 16_385, "", List.of(), null, null);
        Layout.Table table = new Layout.Table(
                16_390,
                "public",
                "t",
                "",
                false,
                1,
                0,
                List.of(column),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                null,
                null,
                null,
                null);
        TableDef followed =
                Schema.first(source, new Layout("", List.of(table))).getFirst().table();
        return (TypeDetail.Enumeration)
                Objects.requireNonNull(followed.types().getFirst().detail());
    }
}
