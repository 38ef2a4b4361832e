package android.content

interface AssetManager {
    fun open(name: String): java.io.InputStream
}

class ApplicationInfo(val processName: String)

open class Context {
    val applicationInfo = ApplicationInfo("example.news")
    lateinit var assets: AssetManager
    lateinit var noBackupFilesDir: java.io.File
    lateinit var applicationContext: Context

    external fun <T> getSystemService(kind: Class<T>): T
}
