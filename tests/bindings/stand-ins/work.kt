package androidx.work

import android.content.Context
import java.util.concurrent.TimeUnit

enum class NetworkType { CONNECTED }

enum class ExistingPeriodicWorkPolicy { KEEP }

class Constraints {
    class Builder {
        external fun setRequiredNetworkType(type: NetworkType): Builder

        external fun build(): Constraints
    }
}

class PeriodicWorkRequest {
    interface Builder {
        fun setConstraints(constraints: Constraints): Builder

        fun build(): PeriodicWorkRequest
    }
}

external fun <W : Worker> PeriodicWorkRequestBuilder(every: Long, unit: TimeUnit): PeriodicWorkRequest.Builder

class OneTimeWorkRequest {
    interface Builder {
        fun build(): OneTimeWorkRequest
    }
}

external fun <W : Worker> OneTimeWorkRequestBuilder(): OneTimeWorkRequest.Builder

class WorkManager {
    companion object {
        external fun getInstance(context: Context): WorkManager
    }

    external fun enqueue(work: OneTimeWorkRequest)

    external fun enqueueUniquePeriodicWork(name: String, policy: ExistingPeriodicWorkPolicy, work: PeriodicWorkRequest)
}

class WorkerParameters

abstract class Worker(context: Context, parameters: WorkerParameters) {
    object Result {
        external fun success(): Result
    }

    abstract fun doWork(): Result

    open fun onStopped() {}
}
