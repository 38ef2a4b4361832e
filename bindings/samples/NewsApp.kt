// Runs a phone in an Android app, on screen and in the background. It has never met the real SDK.
//
// Name NewsApp in the manifest's <application>, put genesis.bin among the assets, and depend on the
// archive, net.java.dev.jna:jna (@aar), androidx.work:work-runtime-ktx and androidx.lifecycle:lifecycle-process.

import android.app.Application
import android.content.Context
import android.net.ConnectivityManager
import android.net.Network
import androidx.lifecycle.DefaultLifecycleObserver
import androidx.lifecycle.LifecycleOwner
import androidx.lifecycle.ProcessLifecycleOwner
import androidx.work.Constraints
import androidx.work.ExistingPeriodicWorkPolicy
import androidx.work.NetworkType
import androidx.work.OneTimeWorkRequestBuilder
import androidx.work.PeriodicWorkRequestBuilder
import androidx.work.WorkManager
import androidx.work.Worker
import androidx.work.WorkerParameters
import java.io.File
import java.util.concurrent.Executors
import java.util.concurrent.TimeUnit
import lanternwire.Source

private const val RUN_MS: ULong = 25_000u

class NewsApp : Application() {
    val source: Source by lazy {
        val genesis = assets.open("genesis.bin").use { it.readBytes() }
        Source.openSuspended(File(noBackupFilesDir, "lanternwire").path, genesis, null)
    }

    // Calls block, and these must keep their order. A failed write shows in `status().problem`.
    private val queue = Executors.newSingleThreadExecutor()

    fun inTurn(call: () -> Unit) = queue.execute { runCatching(call) }

    override fun onCreate() {
        super.onCreate()
        // This runs in each of an app's processes. Only the main one has WorkManager, and the phone's folder.
        if (File("/proc/self/cmdline").readText().substringBefore('\u0000') != applicationInfo.processName) return
        ProcessLifecycleOwner.get().lifecycle.addObserver(object : DefaultLifecycleObserver {
            override fun onStart(owner: LifecycleOwner) = inTurn { source.resume() }

            override fun onStop(owner: LifecycleOwner) {
                inTurn { source.lock() }
                inTurn { source.suspendAfter(RUN_MS) }
                // Keeps the process alive meanwhile, whether or not a tip is waiting.
                WorkManager.getInstance(this@NewsApp).enqueue(OneTimeWorkRequestBuilder<BackgroundRun>().build())
            }
        })
        getSystemService(ConnectivityManager::class.java).registerDefaultNetworkCallback(
            object : ConnectivityManager.NetworkCallback() {
                override fun onAvailable(network: Network) = inTurn { source.networkChanged(true) }

                override fun onLost(network: Network) = inTurn { source.networkChanged(false) }
            }
        )
        // For every reader. A schedule that began with a tip would give its source away.
        val work = PeriodicWorkRequestBuilder<BackgroundRun>(1, TimeUnit.HOURS)
            .setConstraints(Constraints.Builder().setRequiredNetworkType(NetworkType.CONNECTED).build())
        WorkManager.getInstance(this)
            .enqueueUniquePeriodicWork("lanternwire", ExistingPeriodicWorkPolicy.KEEP, work.build())
    }
}

class BackgroundRun(context: Context, parameters: WorkerParameters) : Worker(context, parameters) {
    private val app = context.applicationContext as NewsApp

    override fun doWork(): Result {
        runCatching { app.source.runFor(RUN_MS) }
        return Result.success()
    }

    override fun onStopped() = app.inTurn { app.source.endRun() }
}
