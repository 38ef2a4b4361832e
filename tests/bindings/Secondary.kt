// Starts the background sample in a process that is not its app's main one. Any call to a stand-in throws.

fun main() = NewsApp().onCreate()
