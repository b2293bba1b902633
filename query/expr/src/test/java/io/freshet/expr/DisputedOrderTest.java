package io.freshet.expr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.locale.Collations;
import io.freshet.expr.resolve.Resolver;
import org.junit.jupiter.api.Test;

/** Where a server's library puts a character elsewhere than ours, only the order of values that hold it is refused. */
class DisputedOrderTest {
    private static final Collation ENGLISH = Collations.named("en-x-icu").orElseThrow();
    private static final SqlType TYPE = SqlType.TEXT.with(new Collated(
            new Collation("en", ENGLISH.order().disputing("[₧]"), ENGLISH.letters(), true),
            Collated.Strength.IMPLICIT));

    private final Resolver resolver = new Resolver();

    private Datum compare(String left, String symbol, String right) {
        return Evaluator.compile(
                        resolver.operator(symbol, new Expr.Literal(Datum.of(left), TYPE), Exprs.unknown(right)))
                .value(Bindings.NONE);
    }

    @Test
    void otherValuesAreOrderedAndAllAreEquated() {
        assertThat(compare("amy", "<", "Zed")).isEqualTo(Datum.TRUE);
        assertThat(compare("5 ₧", "=", "5 ₧")).isEqualTo(Datum.TRUE);
        assertThatThrownBy(() -> compare("5 ₧", "<", "Zed")).hasMessageContainingAll("\"₧\"", "COLLATE \"C\"");
        assertThatThrownBy(() -> compare("amy", ">=", "₧")).hasMessageContaining("\"₧\"");
    }
}
