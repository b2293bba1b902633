package io.freshet.expr;

import io.freshet.expr.function.Builtins;
import io.freshet.expr.function.Signature;
import io.freshet.expr.function.TypePattern;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shapes on a small grid often touch, which is where tolerance and rounding decide. Every bit must be PostgreSQL's. */
class ShapesTest {
    private final Samples samples = new Samples();

    @ParameterizedTest
    @ValueSource(strings = {"@>", "&&", "<->", "~="})
    void shapesThatTouch(String operator) throws SQLException {
        try (Oracle oracle = new Oracle()) {
            for (Signature signature : Builtins.signatures(operator)) {
                List<SqlType> types = signature.parameters().stream()
                        .map(parameter -> parameter instanceof TypePattern.Exact(SqlType type) ? type : SqlType.UNKNOWN)
                        .filter(type -> type.kind().isShape())
                        .toList();
                for (int i = 0; types.size() == 2 && i < 1000 * Samples.ROUNDS; i++) {
                    oracle.check(Term.call(
                            operator,
                            types.stream()
                                    .map(type -> Term.literal(samples.shape(type.kind()), type))
                                    .toList()));
                }
            }
        }
    }

    @Test
    void anArrayOfBoxesHasItsOwnSeparator() throws SQLException {
        SqlType boxes = SqlType.of(TypeKind.BOX).array();
        try (Oracle oracle = new Oracle()) {
            Samples.spellings(boxes).forEach(text -> oracle.check(Term.literal(text, boxes)));
        }
    }
}
