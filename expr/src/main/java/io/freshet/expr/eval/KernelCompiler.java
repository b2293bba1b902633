package io.freshet.expr.eval;

final class KernelCompiler {
    private KernelCompiler() {}

    static Kernel compile(io.freshet.expr.Expr e) {
        throw new UnsupportedOperationException();
    }
}
