package io.freshet.expr.aggregate;

import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import java.util.List;

/** A resolved aggregate call: its arguments, already cast, and its result type. */
public record AggregateSignature(AggregateKind kind, List<Expr> arguments, SqlType type) {}
