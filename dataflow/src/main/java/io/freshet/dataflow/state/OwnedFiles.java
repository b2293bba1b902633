package io.freshet.dataflow.state;

import io.freshet.core.storage.ScratchFile;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Every file that a range has open, finished or not, so that its end frees them all at once. Any thread may use it. */
final class OwnedFiles {
    private final Set<ScratchFile> open = new LinkedHashSet<>();
    private boolean closed;

    /** One that comes too late is closed, so whoever was going to write it stops. */
    synchronized ScratchFile adopt(ScratchFile file) {
        if (closed) {
            file.close();
        } else {
            open.add(file);
        }
        return file;
    }

    void close(ScratchFile file) {
        synchronized (this) {
            open.remove(file);
        }
        file.close();
    }

    void closeAll() {
        List<ScratchFile> left;
        synchronized (this) {
            closed = true;
            left = List.copyOf(open);
        }
        left.forEach(this::close);
    }
}
