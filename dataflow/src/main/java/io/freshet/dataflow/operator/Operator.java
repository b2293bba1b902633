package io.freshet.dataflow.operator;

import io.freshet.dataflow.batch.Chunk;
import java.util.Arrays;

/** A step of a dataflow, which takes changes and passes its own to its readers. */
public abstract class Operator {
    private Operator[] readers = {};
private long emitted;

    /** Takes changes to the input. */
    public abstract void accept(Chunk changes);

    /** Gives what was held back. It is called once the input is whole for this step, and must be cheap when idle. */
    public void flush() {}

    /** How many changes it has passed on. */
public final long emitted() { return emitted; }

public final void addReader(Operator reader) {
        readers = Arrays.copyOf(readers, readers.length + 1);
        readers[readers.length - 1] = reader;
    }

    protected final void emit(Chunk changes) {
        if (changes.size() > 0) {
emitted += changes.size();
            for (Operator reader : readers) {
                reader.accept(changes);
            }
        }
    }
}
