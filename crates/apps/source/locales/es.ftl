### Machine-translated from en.ftl. No speaker has checked it.

## Buttons and headings

back = Atrás
lock = Bloquear
unlock = Desbloquear
cancel = Cancelar
language = Idioma
failure = No ha funcionado

## Getting in

welcome = Cuéntale algo a una redacción sin decir quién eres.
cover = Este teléfono envía paquetes todo el tiempo, y son iguales escribas o no. Quien vigile puede ver que tienes Lanternwire, pero no que lo usas.
close = Cerrar
site-cover = El navegador de cada lector envía paquetes mientras este sitio está abierto, y son iguales escribas o no. Quien vigile la red solo ve a un lector más.
site-sees = Este sitio, y cualquier script que contenga, puede saber que abriste estas pantallas y durante cuánto tiempo. No puede leerlas, salvo que haya modificado este programa. No uses un dispositivo del trabajo ni una cuenta de este sitio.
site-storage = Tus conversaciones se guardan solo en este navegador. Una ventana privada las pierde al cerrarse, y también se pierden al borrar los datos de este sitio. Algunos navegadores lo hacen tras una semana sin visitas. Después de enviar, quédate en este sitio hasta que tu mensaje esté guardado, y anota su frase de recuperación para poder seguir recibiendo respuestas.
begin = Obtener una frase de acceso nueva
enter-words = O escribe tus seis palabras
unlock-advice = Si alguna vez esta página se bloquea mientras escribes, desbloquéala antes de detener el programa para comprobar que tu texto se envió o se guardó.
passphrase = Tu frase de acceso
passphrase-advice = Cuando las hayas escrito abajo, estas seis palabras en inglés serán la única forma de volver a tus mensajes. Nadie puede restablecerlas.
passphrase-confirm = Escríbelas para comprobar que las tienes
passphrase-erases = Esto borra los mensajes guardados aquí con una frase de acceso anterior.
passphrase-use = Usar esta frase de acceso
passphrase-differs = Esas no son las palabras de arriba; inténtalo de nuevo.
passphrase-void = Esas palabras nuevas nunca llegaron a usarse y no abren nada; obtén otra frase de acceso.
wipe = Borrar todo de este teléfono
wipe-advice = Esto borra para siempre los mensajes de este teléfono y detiene los que aún no han salido. Después parecerá que el teléfono nunca se usó.
wipe-now = Borrar ahora
wiped = Se ha borrado todo de este teléfono.

## The phone as a whole

connecting = Conectando con { $name }…
will-wait = Los mensajes esperarán.
at-risk = Hasta que se corrija, lo que escribas o recibas se perderá si el programa se detiene.
proxy = Este teléfono solo se conecta a través de { $name }.
vault-full = La caja fuerte está llena, así que las respuestas esperan en la redacción. Abre una conversación y borra sus mensajes antiguos o elimínala.
outbox-full = Hay en camino tantos mensajes como admite este teléfono. Podrás enviar otro cuando uno quede guardado.
may-lack-changes = No se puede leer una parte del disco de este teléfono. Pueden faltar cambios de los tres últimos minutos antes de que el programa se detuviera.
drafts-unsaved = No hay sitio en la caja fuerte para un borrador, así que solo se conserva hasta que el programa se detenga.
mailbox-down = El buzón de { $name } no responde. Los mensajes y las respuestas esperarán, y el teléfono seguirá intentándolo.

## The list of conversations

home = Tus mensajes
write = Escribir a una redacción
nothing-yet = Todavía no has escrito a nadie.
conversation = { $name }, n.º { $number }
badge-draft = borrador
badge-not-kept = sin guardar
badge-unchecked = aún sin comprobar
badge-new-reply = respuesta nueva
returned = Se pierde si el programa se detiene

## What has become of a message

state-queued = en cola
state-accepted = aceptado
state-stored = guardado en la redacción
state-stored-short = guardado
state-read = leído
state-failed = fallido
state-expired = caducado, sin acuse
state-in-doubt = en duda
state-reply = respuesta
expired-advice = El buzón de la redacción ya no lo conserva, y no consta que se abriera. Si aún importa, envíalo de nuevo.
in-doubt-advice = El teléfono no sabe si la redacción lo tiene y ya no puede enviarlo. Si aún importa, envíalo de nuevo.
failed-advice = La redacción no confirmó ninguna parte y el teléfono ya no puede enviarlo. Envíalo de nuevo.
will-resend = Se enviará de nuevo.

## Writing

new-tip = Nueva información
newsroom = Redacción
choose = Elige una
unreachable = (aún no disponible)
recipient-advice = Esta conversación solo se muestra a quienes están detrás de ese nombre, salvo que la compartan. Los administradores de la redacción aún pueden acceder a ella.
written-to = Para { $name }
your-tip = Tu información
tip-advice = Solo esa redacción puede leerla. Omite los detalles que solo tú podrías saber.
length = Longitud
long-text = Un texto de más de { $count } bytes se oculta entre menos teléfonos, si alguien vigila la red y además ha entrado en el buzón de la redacción. Uno más corto es más seguro.
send = Enviar
also-unfinished = También sin terminar
one-too-many = Este teléfono ya tiene todos los borradores que puede guardar. Puedes enviar otro texto, pero no guardarlo hasta que envíes o vacíes uno de ellos.
no-scripts = Los scripts están desactivados, así que tu texto solo se guarda al pulsar un botón de esta página. Con Atrás o Recargar del navegador se pierde.
keep-text = Guardar mi texto
draft-kept = Tu borrador está guardado.
draft-not-kept = Tu último texto no se guardó.
draft-no-room = No hay sitio en la caja fuerte para tu último texto, así que solo dura hasta que el programa se detenga; envíalo, cópialo o haz sitio.
unsent = No se envió y queda guardado como borrador.
unsent-no-room = No hay sitio mientras haya un mensaje anterior en camino; espera a que lo lean y luego borra los mensajes antiguos.
unsent-drafts = Otros borradores ocupan el sitio de la caja fuerte. Envía, acorta o vacía uno de ellos primero.
unsent-spent = El borrador de ese formulario ya se había enviado o eliminado, así que ahora no se envió nada; lo que hayas añadido queda como borrador.
unsent-locked = La página se había bloqueado, así que no se envió nada.
unsent-unkept = Ese texto no se envió ni se guardó.
unsent-wiped = Esa página era anterior a un borrado, así que su texto no se guardó.
unsent-huge = Ese texto es demasiado largo, y no se envió ni se guardó.
still-in-form = Sigue en su cuadro, así que cópialo o acórtalo.
saving = Se está guardando, lo que puede tardar uno o dos minutos con un texto largo o una imagen; deja el programa en marcha.
sent = Tu último mensaje está en camino y figura en la lista de tus conversaciones.
sent-already = Ese texto ya se ha enviado.
bad-form = No se entendió ese formulario; inténtalo de nuevo.
no-page = Esa página no existe.

## Pictures and larger files

picture = Imagen
picture-add = Añadir una imagen
picture-advice = Este teléfono crea una imagen nueva y pequeña a partir de la tuya, sin su lugar, fecha, cámara ni nombre de archivo. Si es un documento, fotografía una página cada vez y llena el encuadre con ella.
picture-file = Una foto o una captura de pantalla
picture-preview = Mostrar lo que se enviaría
picture-enlarge = Mostrar la imagen a tamaño completo
picture-result = Esto es exactamente lo que verá la redacción. Tócala para comprobar que se puede leer. Si la página se bloquea antes de enviarla, tendrás que añadirla de nuevo.
picture-wait = Ocupa { $size } KiB y tarda unos { $count } min en enviarse mientras este programa esté en marcha.
picture-risk = Lo que muestra una imagen puede identificarte: un nombre, una marca de agua, un reflejo o una habitación. Además, se oculta entre muchos menos teléfonos que un texto corto, si alguien vigila la red y también ha entrado en el buzón de la redacción. Es más seguro escribir lo que importa.
picture-dropped = La página se bloqueó antes de enviar tu imagen y no la conservó; añádela de nuevo.
picture-gone = La imagen de esa pantalla ya no está adjunta; añádela de nuevo si quieres enviarla.
picture-remove = Quitar la imagen
unsent-picture = No se envió nada, porque la imagen de esa pantalla ya no está adjunta; vuelve a mirar.
hand-over = Archivos más grandes
hand-over-words = Los archivos más grandes deben ir por otra vía. { $name } dice:
hand-over-none = Los archivos más grandes deben ir por otra vía. Pregunta a { $name } cómo, en esta conversación.
hand-over-advice = Entrega este código con los archivos, para que la redacción sepa que son tuyos. No abre nada.
hand-over-risk = Lanternwire no protege esa otra vía ni limpia esos archivos. Si revela quién eres, el código te vincula a esta conversación.

## A conversation

write-again = Escribir de nuevo
new-reply = Respuesta nueva
seen = He leído estas respuestas
leave-running = El mensaje sale siempre que este programa esté en marcha, bloqueado o no. Si lo detienes, el resto saldrá cuando vuelvas a iniciarlo.
look = Buscar respuestas
looking = Buscando respuestas…
not-looked = El buzón de la redacción aún no ha dicho si hay una respuesta.
not-looked-advice = Deja esto abierto o pulsa Buscar respuestas.
rationed = Este teléfono ha dejado de buscar por sí solo las respuestas de esta redacción durante unas horas. Aún puedes pulsar Buscar respuestas, pero cada búsqueda te hace algo más fácil de identificar para quien vigile la red y además haya entrado en el buzón de la redacción.
long-reply = Hay una respuesta larga en espera
long-reply-advice = Descargarla lleva unos { $count } min con esto abierto.
long-reply-risk = También te hace mucho más fácil de identificar para quien vigile la red y además haya entrado en el buzón de la redacción. Puedes pedir una más corta.
long-reply-fetch = Descargar la respuesta larga
awaits-desk = Las respuestas llegarán cuando la redacción haya abierto su mesa y sepa de este teléfono. Vuelve a mirar más tarde.
changed = La conversación ha cambiado desde que se te preguntó; revísala de nuevo.
clear = Borrar mensajes antiguos
clear-heading = Borrar mensajes antiguos de la n.º { $number }
clear-advice = Esto borra de este teléfono, para siempre, tus mensajes que { $name } ya leyó y las respuestas que ya viste. Podrás seguir escribiendo y llegarán respuestas nuevas.
clear-now = Borrarlos
cleared = Los mensajes antiguos se han borrado.
cleared-some = Los mensajes antiguos se han borrado, salvo los no leídos.
cleared-none = No se borró nada; espera a que lean tu mensaje o elimina la conversación.
cleared-nothing-old = No había nada antiguo que borrar.
delete = Eliminar
delete-advice = Esto borra para siempre de este teléfono tu conversación con { $name }, n.º { $number }: { $count ->
        [one] { $count } mensaje
       *[other] { $count } mensajes
    }{ $drafts ->
        [0] { "" }
       *[other] { " " }y un borrador
    }. No recibirás más respuestas. La redacción conserva lo que tiene.
delete-leaving = Un mensaje aún está saliendo. Si lo eliminas ahora, puede que la redacción nunca lo reciba.
delete-unseen = Tiene una respuesta que no has visto.
delete-now = Eliminar para siempre
deleted = La conversación se ha eliminado.

## Restore phrases

phrase = Frase de recuperación
phrase-risk = Quien vea una frase de recuperación puede leer las respuestas de esta conversación y escribir en tu nombre.
phrase-confirm = Escribe de nuevo tus seis palabras
phrase-show = Mostrar la frase de recuperación
phrase-advice = Con estas palabras puedes continuar esta conversación desde otro teléfono.
phrase-warning = También podrá cualquiera que las encuentre. Anótalas solo si lo necesitas.
restore = Recuperar
restore-link = Recuperar una conversación
restore-words = Las 15 palabras de la conversación
restore-advice = Las respuestas que no hayan caducado llegarán de nuevo. Lo que escribiste, no.
restore-held = Este teléfono ya tiene esa conversación, así que nada llega de nuevo; para recuperar respuestas borradas, elimínala primero y luego recupérala.

## Receipts

receipts = Recibos
receipts-advice = Cada repetidor firmó por tu último paquete, y este teléfono puede obtener y comprobar sus recibos.
receipts-risk = Quien vigile este teléfono lo verá preguntar por un lote, algo que no hace un teléfono que nunca escribió.
receipts-fetch = Obtener los recibos
receipts-hop = Salto
receipts-relay = Repetidor
receipts-receipt = Recibo
receipts-in = Entran
receipts-out = Salen
receipts-batch = Tu último paquete salió en { $name }. Este teléfono comprobó cada firma.

## For the page's script, which puts in the numbers. These can have no plural forms.

script-length = { $bytes } de { $most } bytes · envío en aprox. { $time }
script-seconds = { $count } s
script-minutes = { $count } min
script-too-long = Supera el límite en { $size }. Envíalo por partes.
script-no-room = Ahora solo hay sitio en la caja fuerte para enviar { $size }. Borra los mensajes antiguos cuando los hayan leído.
script-no-room-drafts = { unsent-drafts }
script-no-room-picture = La caja fuerte no tiene espacio para esta imagen hasta que se lea un mensaje anterior.
script-deleted = Esta conversación se ha eliminado.

## What the library reports, and vaults hold, in English. The English must match it to the letter.

said-wrong-passphrase = Esa frase de acceso no abre nada en este teléfono; revísala e inténtalo de nuevo.
said-bad-phrase = No es una frase de recuperación de esta red; revisa sus 15 palabras y su orden.
said-locked = La caja fuerte está bloqueada; desbloquéala primero.
said-full = No hay sitio en la caja fuerte; vacía un borrador, borra los mensajes antiguos de una conversación o elimina una.
said-drafts = Este teléfono tiene { $a } borradores, que es el límite; envía o vacía uno primero.
said-damaged = El archivo de la caja fuerte está dañado y se ha dejado como está; repón una copia si la tienes, o bien obtén una frase de acceso nueva y usa tus frases de recuperación.
said-unreadable = Esa frase de acceso no abre nada aquí, pero no se puede leer una parte del disco de este teléfono; revísala y vuelve a intentarlo tras reiniciar el dispositivo.
said-not-wiped = El teléfono NO se ha borrado: { $a }.
said-not-kept = Eso no está en el disco y se deshará si el programa se detiene: { $a }.
said-sent-not-kept = El mensaje está en camino, pero no en el disco, así que deja el programa en marcha hasta que quede guardado y no lo envíes de nuevo: { $a }.
said-cannot-send = No se puede enviar nada: { $a }.
said-disk = El disco falló en { $a }; revisa su espacio libre y sus permisos.
said-other-network = Esta caja fuerte se creó con otro archivo génesis, cuyas redacciones no son estas; repón ese archivo o crea un teléfono nuevo para este.
said-empty = El mensaje está vacío; escribe algo primero.
said-too-long = El mensaje ocupa { $a } bytes y el límite es { $b }; envíalo en varias partes.
said-no-picture = Ese archivo no es una imagen; elige un JPEG, PNG, WebP, GIF o BMP.
said-picture-format = Ese archivo está en formato { $a }; guárdalo como JPEG o PNG, o haz una captura de pantalla.
said-picture-damaged = Esa imagen está dañada o incompleta; cópiala de nuevo o haz una captura de pantalla.
said-picture-large = Ese archivo supera los { $a } MiB; recorta la imagen o guarda una copia más pequeña.
said-picture-pixels = Esa imagen tiene más de { $a } millones de píxeles; recórtala o guarda una copia más pequeña.
said-threads = Este teléfono tiene { $a } conversaciones, que es el límite; elimina una primero.
said-no-recipient = Ese periodista o equipo no figura en la lista de la redacción, así que no se envió nada; elige de nuevo.
said-no-newsroom = Esa redacción no existe; elige una de la lista.
said-no-thread = Esa conversación no existe.
said-no-key = Aún no se ha obtenido la clave actual de la redacción; inténtalo de nuevo en breve.
said-closed = La redacción ha cerrado y ya no acepta mensajes.
said-lapsed = La clave de la redacción ha caducado, así que no se le puede escribir hasta que publique otra.
said-offline = Este dispositivo no tiene conexión. Conéctalo a internet.
said-nameless = No se pueden resolver los nombres de los servidores. Puede que este dispositivo no tenga conexión o que esta red los bloquee.
said-blocked = No se llega a los servidores de Lanternwire. Puede que esta red bloquee sus puertos o pida iniciar sesión, o que Lanternwire esté caído. Prueba otra red.
said-portal = Esta red responde en lugar de los servidores, como hace una página de acceso wifi. Abre cualquier sitio web para iniciar sesión o prueba otra red.
said-silent = Las conexiones se abren, pero nada responde. Puede que Lanternwire esté caído o que se interponga un proxy o una página de acceso wifi.
said-outage = Lanternwire está caído: se llega a sus servidores, pero no transportan mensajes. A este dispositivo no le pasa nada.
said-outdated = Los servidores de Lanternwire usan una versión más nueva. Actualiza este programa desde donde lo obtuviste. Tus mensajes se conservan.
said-keys-expired = Según la fecha de este dispositivo, las claves de los servidores han caducado, así que no se envía nada. Comprueba la fecha. Si es correcta, prueba otra red.
said-servers-outdated = Los servidores de Lanternwire usan una versión más antigua y la coalición aún no los ha actualizado. A este dispositivo no le pasa nada.
said-no-proxy = No se llega al proxy y sin él no se envía nada. Comprueba que esté en marcha, su dirección y si es SOCKS5 o HTTP.
said-proxy-login = El proxy pide otro usuario o contraseña. Indícalos en su dirección, como en { $a }.
said-proxy-blocked = El proxy no conecta con los servidores de Lanternwire. Puede que solo permita algunos puertos, que no tenga conexión o que Lanternwire esté caído. Prueba otro proxy, o Tor con un puente.
said-proxy-is-socks = El proxy responde como el puerto SOCKS de Tor. Escribe { $a } antes de su dirección, como en { $b }.
said-cleared = Has borrado su texto.
said-late = Se retrasó y llegó después de una respuesta que la redacción escribió más tarde.
said-unsealed = Espera la clave actual de la redacción, y solo puede cifrarse con ella mientras esté desbloqueado.
said-crowded-out = Espera sitio detrás de otros mensajes. Si el programa se detiene antes, saldrá cuando vuelvas a desbloquear.
said-resting = Ya ha salido cuatro veces, y puede que la redacción aún no lo tenga entero. Saldrá de nuevo si desbloqueas dentro de una semana.
said-closed-unread = La redacción ha cerrado y quizá nunca lo lea.
said-orphaned = La redacción ya no figura en la lista como antes y quizá nunca lo lea. Envíalo de nuevo en una conversación nueva.
said-stranded = La redacción ha cambiado de equipo receptor, que quizá no pueda abrirlo.
said-slice-failed = El buzón de la redacción no respondió.
said-packet-damaged = Un paquete se dañó después del repetidor { $a } de su cascada.
said-unexplained = No llegó respuesta y no se pudo preguntar el motivo a ningún testigo.
said-delivered = Los cinco repetidores firmaron por el paquete, y también el buzón de la redacción.
said-returned = El primer repetidor dice que el lote volvió, y no muestra nada de este paquete.
said-arrived = El lote llegó a los buzones, pero sus respuestas no volvieron.
said-arrived-partly = El lote llegó a algunos buzones, y sus respuestas no volvieron.
said-doubled = El repetidor { $a } firmó dos veces por el lote, antes y después de un reinicio.
said-stalled-link = El lote se detuvo entre los repetidores { $a } y { $b }.
said-stalled-relay = El lote se detuvo en el repetidor { $a }.
said-stalled-slice = El paquete se detuvo entre el repetidor { $a } y el buzón.
said-batch = la ronda { $a } de la cascada { $b }, en la época { $c }
said-batch-part = la parte { $a } de la ronda { $b } de la cascada { $c }, en la época { $d }
said-trace-none = Este teléfono no guarda ningún paquete de esta conversación que se pueda rastrear.
said-trace-offline = El teléfono no está conectado; inténtalo cuando lo esté.
said-trace-called-off = Se canceló por un bloqueo o una eliminación.
said-trace-gone = Ningún repetidor ni testigo dio un registro de ese lote; lo conservan unas horas.
