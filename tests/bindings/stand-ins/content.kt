package android.content

interface AssetManager {
    fun open(name: String): java.io.InputStream
}

open class Context {
    lateinit var assets: AssetManager
    lateinit var noBackupFilesDir: java.io.File
    lateinit var applicationContext: Context

    external fun <T> getSystemService(kind: Class<T>): T
}
