package androidx.lifecycle

interface DefaultLifecycleObserver {
    fun onStart(owner: LifecycleOwner) {}

    fun onStop(owner: LifecycleOwner) {}
}

interface Lifecycle {
    fun addObserver(observer: DefaultLifecycleObserver)
}

interface LifecycleOwner {
    val lifecycle: Lifecycle
}

object ProcessLifecycleOwner {
    external fun get(): LifecycleOwner
}
