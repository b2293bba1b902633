package io.freshet.expr.value;

final class ValueTypes {
    private ValueTypes() {}

    static ValueType of(io.freshet.expr.SqlType e) {
        throw new UnsupportedOperationException();
    }
}
